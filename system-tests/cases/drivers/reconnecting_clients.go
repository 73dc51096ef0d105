// TLS clients with a certificate and little CPU cost, and with the Java client's defaults: a reconnection
// backoff that doubles from 50 ms to 1 s with a jitter of 20%, and a setup timeout of 10 to 30 s.
// Each sends ApiVersions, and then Metadata once per second. It prints its state once per second.
// Usage: reconnecting_clients TLS_DIRECTORY USER ADDRESS CLIENT_COUNT
package main

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

var connectedCount, attemptCount, handshakeCount atomic.Int64

func callAPI(connection net.Conn, key, version byte, body ...byte) bool {
	connection.Write(append([]byte{0, 0, 0, byte(10 + len(body)), 0, key, 0, version, 0, 0, 0, 1, 0, 0}, body...))
	header := make([]byte, 4)
	if _, err := io.ReadFull(connection, header); err != nil {
		return false
	}
	_, err := io.ReadFull(connection, make([]byte, binary.BigEndian.Uint32(header)))
	return err == nil
}

// useConnection returns when the connection ends, and whether it has been served.
func useConnection(config *tls.Config, setupTimeout time.Duration) bool {
	attemptCount.Add(1)
	connection, err := tls.DialWithDialer(&net.Dialer{Timeout: setupTimeout}, "tcp", os.Args[3], config)
	if err != nil {
		return false
	}
	defer connection.Close()
	handshakeCount.Add(1)
	connection.SetDeadline(time.Now().Add(30 * time.Second))
	if !callAPI(connection, 18, 0) {
		return false
	}
	connectedCount.Add(1)
	defer connectedCount.Add(-1)
	for callAPI(connection, 3, 1, 0, 0, 0, 0) {
		time.Sleep(time.Second)
		connection.SetDeadline(time.Now().Add(30 * time.Second))
	}
	return true
}

func computeBackoff(initial, limit time.Duration, failureCount int) time.Duration {
	for ; failureCount > 0 && initial < limit; failureCount-- {
		initial *= 2
	}
	if initial > limit {
		initial = limit
	}
	return time.Duration(float64(initial) * (0.8 + 0.4*rand.Float64()))
}

func runClient(config *tls.Config) {
	for failureCount := 0; ; failureCount++ {
		if useConnection(config, computeBackoff(10*time.Second, 30*time.Second, failureCount)) {
			failureCount = 0
		}
		time.Sleep(computeBackoff(50*time.Millisecond, time.Second, failureCount))
	}
}

func main() {
	prefix := os.Args[1] + "/" + os.Args[2]
	certificate, err := tls.LoadX509KeyPair(prefix+".crt", prefix+".key")
	if err != nil {
		log.Fatal(err)
	}
	// The check of the test's own server would only take CPU time from it.
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true}
	go func() {
		clientCount, _ := strconv.Atoi(os.Args[4])
		for ; clientCount > 0; clientCount-- {
			go runClient(config)
			time.Sleep(3 * time.Millisecond)
		}
	}()
	for range time.Tick(time.Second) {
		fmt.Printf("{\"connected_count\": %d, \"attempt_count\": %d, \"handshake_count\": %d}\n",
			connectedCount.Load(), attemptCount.Swap(0), handshakeCount.Swap(0))
	}
}
