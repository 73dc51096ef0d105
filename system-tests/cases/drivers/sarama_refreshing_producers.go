// migration_faults.py describes the arguments and the output.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/Shopify/sarama"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func createProducer(index int) sarama.AsyncProducer {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.ClientID = os.Args[2] + strconv.Itoa(index)
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Producer.Return.Successes = true
	config.Producer.Retry.Max = 100
	config.Producer.Partitioner = sarama.NewManualPartitioner
	if index%2 == 0 {
		config.Metadata.RefreshFrequency = 200 * time.Millisecond
	}
	if directory := os.Args[4]; directory != "" {
		authorities := x509.NewCertPool()
		authorities.AppendCertsFromPEM(requireValue(os.ReadFile(directory + "/ca.crt")))
		certificate := requireValue(tls.LoadX509KeyPair(directory+"/app.crt", directory+"/app.key"))
		config.Net.TLS.Enable = true
		config.Net.TLS.Config = &tls.Config{RootCAs: authorities, Certificates: []tls.Certificate{certificate}}
	}
	return requireValue(sarama.NewAsyncProducer(strings.Split(os.Args[1], ","), config))
}

func main() {
	var openRecords sync.WaitGroup
	producers := make([]sarama.AsyncProducer, requireValue(strconv.Atoi(os.Args[3])))
	for index := range producers {
		producer := createProducer(index)
		producers[index] = producer
		go func() {
			for {
				select {
				case failure := <-producer.Errors():
					fmt.Printf("%s failed %v\n", failure.Msg.Value, failure.Err)
				case record := <-producer.Successes():
					fmt.Printf("%s ok %d\n", record.Value, record.Offset)
				}
				openRecords.Done()
			}
		}()
	}
	var stopRequested atomic.Bool
	go func() {
		fmt.Scanln()
		stopRequested.Store(true)
	}()
	for number := 0; !stopRequested.Load(); number++ {
		index := number / 8 % 2
		if number/4%2 == 1 {
			index = number / 8 % len(producers)
		}
		value := sarama.StringEncoder(fmt.Sprintf("%s%d %d", os.Args[2], index, number))
		openRecords.Add(1)
		producers[index].Input() <- &sarama.ProducerMessage{Topic: "auth", Partition: int32(number % 4), Value: value}
		time.Sleep(3 * time.Millisecond)
	}
	openRecords.Wait()
}
