// Sarama consumers of `auth` at their defaults. The input and output are those of group_members.go.
// Usage: sarama_group_members BOOTSTRAP GROUP_COUNT
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/Shopify/sarama"
	"github.com/rcrowley/go-metrics"
)

var stableCount, errorCount atomic.Int64

type sessionCounter struct{}

func (sessionCounter) Setup(sarama.ConsumerGroupSession) error   { stableCount.Add(1); return nil }
func (sessionCounter) Cleanup(sarama.ConsumerGroupSession) error { stableCount.Add(-1); return nil }

func (sessionCounter) ConsumeClaim(_ sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for range claim.Messages() {
	}
	return nil
}

func runMember(groupID string) {
	config := sarama.NewConfig()
	config.Version = sarama.V2_1_0_0
	group, err := sarama.NewConsumerGroup(strings.Split(os.Args[1], ","), groupID, config)
	for ; err != nil; time.Sleep(time.Second) {
		group, err = sarama.NewConsumerGroup(strings.Split(os.Args[1], ","), groupID, config)
	}
	for {
		if group.Consume(context.Background(), []string{"auth"}, sessionCounter{}) != nil {
			errorCount.Add(1)
			time.Sleep(time.Second)
		}
	}
}

func main() {
	metrics.UseNilMetrics = true
	go func() {
		for range time.Tick(time.Second) {
			fmt.Printf("{\"stable_count\": %d, \"error_count\": %d}\n", stableCount.Load(), errorCount.Load())
		}
	}()
	memberCount := 0
	groupCount, _ := strconv.Atoi(os.Args[2])
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		addedCount, _ := strconv.Atoi(lines.Text())
		for ; addedCount > 0; addedCount-- {
			memberCount++
			go runMember(fmt.Sprintf("ledger-%d", memberCount%groupCount))
			time.Sleep(2 * time.Millisecond)
		}
	}
}
