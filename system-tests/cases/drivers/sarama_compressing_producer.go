// Arguments: BOOTSTRAP PARTITION CODEC. An idempotent producer that sends numbers to auth until an input line.
// Prints "ok NUMBER OFFSET" or "error NUMBER MESSAGE" for each record.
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
	partition, _ := strconv.Atoi(os.Args[2])
	codec, _ := strconv.Atoi(os.Args[3])
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Net.MaxOpenRequests = 1
	config.Net.ReadTimeout = 2 * time.Second
	config.Net.DialTimeout = time.Second
	config.Producer.Idempotent = true
	config.Producer.Compression = sarama.CompressionCodec(codec)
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
			fmt.Printf("error %s %v\n", failure.Msg.Value, failure.Err)
		}
	}()
	go func() {
		for number := 0; !stopRequested.Load(); number++ {
			value := sarama.StringEncoder(strconv.Itoa(number))
			producer.Input() <- &sarama.ProducerMessage{Topic: "auth", Partition: int32(partition), Value: value}
			time.Sleep(3 * time.Millisecond)
		}
		producer.AsyncClose()
	}()
	for record := range producer.Successes() {
		fmt.Printf("ok %s %d\n", record.Value, record.Offset)
	}
}
