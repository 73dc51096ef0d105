// Sarama. client_run.py describes the modes produce and consume, and sarama.py the mode load.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/Shopify/sarama"
	"github.com/rcrowley/go-metrics"
)

const recordsPerMillisecond = 3

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func createConfig() *sarama.Config {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Producer.Return.Successes = true
	// The default of 3 retries ends before an election does.
	config.Producer.Retry.Max = 100
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	return config
}

func produceRecords(servers []string, topic string) {
	producer, err := sarama.NewAsyncProducer(servers, createConfig())
	checkError(err)
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			key, value, _ := strings.Cut(lines.Text(), ":")
			producer.Input() <- &sarama.ProducerMessage{
				Topic: topic, Key: sarama.StringEncoder(key), Value: sarama.StringEncoder(value),
			}
		}
		producer.AsyncClose()
	}()
	for {
		select {
		case failure := <-producer.Errors():
			if failure != nil {
				log.Fatal(failure)
			}
		case record, open := <-producer.Successes():
			if !open {
				return
			}
			fmt.Printf("delivered to partition %d (offset %d)\n", record.Partition, record.Offset)
		}
	}
}

type recordPrinter struct{}

func (recordPrinter) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (recordPrinter) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (recordPrinter) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		fmt.Printf("consumed %d %d %s\n", record.Partition, record.Offset, record.Key)
		session.MarkMessage(record, "")
	}
	return nil
}

func consumeRecords(servers []string, topic string) {
	for attempt := 0; ; attempt++ {
		group, err := sarama.NewConsumerGroup(servers, topic, createConfig())
		// A replacement can be created while all nodes are down.
		if attempt > 0 && err == sarama.ErrOutOfBrokers && os.Getenv("EXPECTS_TOTAL_OUTAGE") != "" {
			log.Print(err)
			continue
		}
		checkError(err)
		// Consume returns after each rebalance.
		for err == nil {
			err = group.Consume(context.Background(), []string{topic}, recordPrinter{})
		}
		// This instance would keep calling a dead coordinator.
		log.Print(err, group.Close())
	}
}

// Sends records from firstKey on until one fails, and returns the next key. After a failure, Sarama's
// idempotent producer has a permanent gap in its sequence, so the application must replace it.
func sendUntilFailure(servers []string, topic string, partition int32, firstKey int) int {
	config := createConfig()
	config.Producer.Idempotent = true
	config.Net.MaxOpenRequests = 1
	config.Producer.Partitioner = sarama.NewManualPartitioner
	producer, err := sarama.NewAsyncProducer(servers, config)
	checkError(err)
	defer producer.AsyncClose()
	var failed atomic.Bool
	go func() {
		for failure := range producer.Errors() {
			failed.Store(true)
			fmt.Printf("failed %d %s: %v\n", partition, failure.Msg.Key, failure.Err)
		}
	}()
	go func() {
		for record := range producer.Successes() {
			fmt.Printf("acknowledged %d %d %s\n", partition, record.Offset, record.Key)
		}
	}()
	key := firstKey
	for ; !failed.Load(); key++ {
		producer.Input() <- &sarama.ProducerMessage{
			Topic: topic, Partition: partition, Key: sarama.StringEncoder(strconv.Itoa(key)),
		}
		if key%recordsPerMillisecond == 0 {
			time.Sleep(time.Millisecond)
		}
		if sizes, ok := config.MetricRegistry.Get("records-per-request").(metrics.Histogram); ok && key%1000 == 0 {
			fmt.Printf("mean batch size %.1f\n", sizes.Mean())
		}
	}
	return key
}

func generateLoad(servers []string, topic string) {
	client, err := sarama.NewClient(servers, createConfig())
	checkError(err)
	partitions, err := client.Partitions(topic)
	checkError(err)
	for _, partition := range partitions {
		go func(partition int32) {
			for key := 0; ; {
				key = sendUntilFailure(servers, topic, partition, key)
			}
		}(partition)
	}
	select {}
}

func main() {
	modes := map[string]func([]string, string){
		"produce": produceRecords, "consume": consumeRecords, "load": generateLoad,
	}
	modes[os.Args[1]](strings.Split(os.Args[2], ","), os.Args[3])
}
