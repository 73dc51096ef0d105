// Arguments: BOOTSTRAP GROUP. Consumes auth for 20 s at the default settings. Prints "assigned", and at the end each record.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

type recordPrinter struct{}

func (recordPrinter) Setup(sarama.ConsumerGroupSession) error   { fmt.Println("assigned"); return nil }
func (recordPrinter) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (recordPrinter) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		fmt.Printf("%d %d\n", record.Partition, record.Offset)
		session.MarkMessage(record, "")
	}
	return nil
}

func main() {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	group, err := sarama.NewConsumerGroup(strings.Split(os.Args[1], ","), os.Args[2], config)
	if err != nil {
		log.Fatal(err)
	}
	deadline, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	fmt.Fprintln(os.Stderr, group.Consume(deadline, []string{"auth"}, recordPrinter{}), group.Close())
}
