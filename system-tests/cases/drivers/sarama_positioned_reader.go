// Arguments: BOOTSTRAP OFFSET. Reads auth:0 from OFFSET for 6 s after its first line, and prints the record count.
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

func main() {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	consumer, err := sarama.NewConsumer(strings.Split(os.Args[1], ","), config)
	if err != nil {
		log.Fatal(err)
	}
	offset, _ := strconv.ParseInt(os.Args[2], 10, 64)
	partition, err := consumer.ConsumePartition("auth", 0, offset)
	fmt.Printf("error=%v\n", err)
	if err != nil {
		return
	}
	recordCount, timeout := 0, time.After(6*time.Second)
	for {
		select {
		case <-partition.Messages():
			recordCount++
		case <-timeout:
			fmt.Printf("record_count=%d\n", recordCount)
			return
		}
	}
}
