// Members of consumer groups with little CPU cost. Each has its own connection, and the requests,
// protocols, timeouts and backoff of a Java consumer at its defaults. None fetches records.
// Each line of the input adds that many members, 2 ms apart. It prints its state once per second.
// Usage: group_members BOOTSTRAP GROUP_COUNT
package main

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	findCoordinator, joinGroup, heartbeat, syncGroup          = 10, 11, 12, 14
	illegalGeneration, unknownMemberID, rebalanceInProgress   = 22, 25, 27
	memberIDRequired, loadInProgress, notCoordinator, noError = 79, 14, 16, 0
)

var (
	mutex sync.Mutex
	state = struct {
		StableCount int            `json:"stable_count"`
		Generation  int            `json:"generation"`
		Errors      map[string]int `json:"errors"`
	}{Errors: map[string]int{}}
)

func updateState(update func()) {
	mutex.Lock()
	defer mutex.Unlock()
	update()
}

func encodeFields(fields ...interface{}) (data []byte) {
	for _, field := range fields {
		switch value := field.(type) {
		case byte:
			data = append(data, value)
		case int16:
			data = binary.BigEndian.AppendUint16(data, uint16(value))
		case int:
			data = binary.BigEndian.AppendUint32(data, uint32(value))
		case string:
			data = append(append(data, encodeFields(int16(len(value)))...), value...)
		case []byte:
			data = append(append(data, encodeFields(len(value))...), value...)
		}
	}
	return data
}

type reader struct{ data []byte }

func (source *reader) readBytes(count int) (data []byte) {
	if count > 0 {
		data, source.data = source.data[:count], source.data[count:]
	}
	return data
}
func (source *reader) readShort() int {
	return int(int16(binary.BigEndian.Uint16(source.readBytes(2))))
}
func (source *reader) readInt() int {
	return int(int32(binary.BigEndian.Uint32(source.readBytes(4))))
}
func (source *reader) readString() string { return string(source.readBytes(source.readShort())) }

type member struct {
	groupID            string
	clientID, memberID string
	generation         int
	connection         net.Conn
}

// callAPI returns the error code and the rest of the response. A lost connection is notCoordinator.
func (m *member) callAPI(key, version int16, timeout time.Duration, fields ...interface{}) (int, *reader) {
	m.connection.SetDeadline(time.Now().Add(timeout))
	m.connection.Write(encodeFields(append(encodeFields(key, version, 1, m.clientID), encodeFields(fields...)...)))
	header := make([]byte, 4)
	_, err := io.ReadFull(m.connection, header)
	response := &reader{make([]byte, binary.BigEndian.Uint32(header))}
	if err == nil {
		_, err = io.ReadFull(m.connection, response.data)
	}
	if err != nil {
		updateState(func() { state.Errors[fmt.Sprintf("%d:closed", key)]++ })
		return notCoordinator, nil
	}
	response.readBytes(8)
	errorCode := response.readShort()
	if errorCode != noError {
		updateState(func() { state.Errors[fmt.Sprintf("%d:%d", key, errorCode)]++ })
	}
	return errorCode, response
}

func (m *member) connectToCoordinator() {
	addresses := strings.Split(os.Args[1], ",")
	for ; ; time.Sleep(100 * time.Millisecond) {
		if m.connection == nil {
			m.connection, _ = net.DialTimeout("tcp", addresses[rand.Intn(len(addresses))], 10*time.Second)
		}
		if m.connection == nil {
			continue
		}
		errorCode, response := m.callAPI(findCoordinator, 2, 30*time.Second, m.groupID, byte(0))
		address := ""
		if errorCode == noError {
			response.readString()
			response.readInt()
			address = response.readString() + ":" + strconv.Itoa(response.readInt())
		}
		if address == m.connection.RemoteAddr().String() {
			return
		}
		m.connection.Close()
		if m.connection, _ = net.DialTimeout("tcp", address, 10*time.Second); m.connection != nil {
			return
		}
	}
}

func (m *member) joinGeneration() int {
	subscription := encodeFields(int16(1), 1, "auth", -1, 0)
	errorCode, response := m.callAPI(joinGroup, 5, 305*time.Second, m.groupID, 45_000, 300_000, m.memberID,
		int16(-1), "consumer", 2, "range", subscription, "cooperative-sticky", subscription)
	if errorCode != noError && errorCode != memberIDRequired {
		return errorCode
	}
	m.generation = response.readInt()
	response.readString()
	response.readString()
	m.memberID = response.readString()
	if errorCode != noError {
		return errorCode
	}
	memberCount := response.readInt()
	fields := []interface{}{m.groupID, m.generation, m.memberID, int16(-1), memberCount}
	for index := 0; index < memberCount; index++ {
		fields = append(fields, response.readString(), encodeFields(int16(1), 1, "auth", 1, index, -1))
		response.readString()
		response.readBytes(response.readInt())
	}
	errorCode, _ = m.callAPI(syncGroup, 3, 305*time.Second, fields...)
	return errorCode
}

func (m *member) runMember() {
	m.connectToCoordinator()
	for isStable := false; ; {
		wasStable, errorCode := isStable, noError
		if isStable {
			errorCode, _ = m.callAPI(heartbeat, 3, 30*time.Second, m.groupID, m.generation, m.memberID, int16(-1))
		} else {
			errorCode = m.joinGeneration()
		}
		switch errorCode {
		case noError:
			isStable = true
		case unknownMemberID:
			isStable, m.memberID = false, ""
		case rebalanceInProgress, illegalGeneration, memberIDRequired:
			isStable = false
		default:
			time.Sleep(100 * time.Millisecond)
			m.connectToCoordinator()
		}
		updateState(func() {
			if isStable && !wasStable {
				state.StableCount++
				state.Generation = m.generation
			} else if wasStable && !isStable {
				state.StableCount--
			}
		})
		if errorCode == noError {
			time.Sleep(3 * time.Second)
		}
	}
}

func main() {
	go func() {
		for range time.Tick(time.Second) {
			updateState(func() { json.NewEncoder(os.Stdout).Encode(state) })
		}
	}()
	memberCount := 0
	groupCount, _ := strconv.Atoi(os.Args[2])
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		addedCount, _ := strconv.Atoi(lines.Text())
		for ; addedCount > 0; addedCount-- {
			memberCount++
			go (&member{groupID: fmt.Sprintf("ledger-%d", memberCount%groupCount), clientID: fmt.Sprintf("consumer-%d", memberCount)}).runMember()
			time.Sleep(2 * time.Millisecond)
		}
	}
}
