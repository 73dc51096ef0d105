// Appends 300 keys with one document of 2,000 bytes to the topic auth, as one batch.
// Arguments: the bootstrap address, and the codec "lz4" or "gzip".
package main

import (
	"fmt"
	"math/rand"
	"os"
	"time"

	"github.com/Shopify/sarama"
)

func main() {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Producer.Return.Successes = true
	config.Producer.Flush.Frequency = 500 * time.Millisecond
	config.Producer.Compression = sarama.CompressionGZIP
	if os.Args[2] == "lz4" {
		config.Producer.Compression = sarama.CompressionLZ4
	}
	producer, err := sarama.NewSyncProducer([]string{os.Args[1]}, config)
	if err != nil {
		panic(err)
	}
	document := make([]byte, 2000)
	rand.New(rand.NewSource(1)).Read(document)
	var messages []*sarama.ProducerMessage
	for index := 0; index < 300; index++ {
		key := sarama.StringEncoder(fmt.Sprint("card-", index))
		value := sarama.ByteEncoder(document)
		messages = append(messages, &sarama.ProducerMessage{Topic: "auth", Key: key, Value: value})
	}
	if err := producer.SendMessages(messages); err != nil {
		panic(err)
	}
}
