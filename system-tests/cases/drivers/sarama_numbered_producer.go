// Arguments: BOOTSTRAP TOPIC. Has the settings of docs/clients.md. mixed_clients.py describes the input and the output.
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/Shopify/sarama"
)

func main() {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Producer.Return.Successes = true
	config.Producer.Retry.Max = 100
	config.Producer.Partitioner = sarama.NewManualPartitioner
	producer, err := sarama.NewAsyncProducer(strings.Split(os.Args[1], ","), config)
	if err != nil {
		log.Fatal(err)
	}
	var stopRequested atomic.Bool
	go func() {
		fmt.Scanln()
		stopRequested.Store(true)
	}()
	go func() {
		for failure := range producer.Errors() {
			fmt.Printf("unknown %s %v\n", failure.Msg.Key, failure.Err)
		}
	}()
	go func() {
		for number := 0; !stopRequested.Load(); number++ {
			value := sarama.StringEncoder(strconv.Itoa(number))
			producer.Input() <- &sarama.ProducerMessage{Topic: os.Args[2], Partition: int32(number % 4), Key: value, Value: value}
			time.Sleep(3 * time.Millisecond)
		}
		producer.AsyncClose()
	}()
	for record := range producer.Successes() {
		fmt.Printf("ok %s %d\n", record.Key, record.Offset)
	}
}
