// Command pipeline finds the most that one node can do, for bench/cores.sh. It costs a
// tenth of what "waypoint bench" does, and checks only that each value is its key's.
//
// Each connection sends a command for each of its sessions, and then reads the replies.
package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

const (
	// A session makes sessionCalls calls on average. One read in pageShare is of pageKeys keys.
	sessionCalls, pageShare, pageKeys = 50, 16, 4
	warmUp                            = 700 * time.Millisecond
)

var (
	addr        = flag.String("addr", "127.0.0.1:7379", "the node")
	connections = flag.Int("connections", 64, "how many to open")
	depth       = flag.Int("depth", 64, "the sessions of each")
	keyCount    = flag.Int("keys", 300_000, "how many there are")
	valueBytes  = flag.Int("value-size", 300, "in bytes")
	writeShare  = flag.Float64("writes", 0.105, "the share of commands that write; the default gives ten keys read for each")
	duration    = flag.Duration("duration", 2*time.Second, "how long to measure; 0s writes each key once instead")

	done, refused, filled atomic.Int64
)

func main() {
	flag.Parse()
	popular := make([]int32, 1<<20)
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, uint64(*keyCount-1))
	for i := range popular {
		popular[i] = int32(zipf.Uint64())
	}
	var all sync.WaitGroup
	for range *connections {
		all.Go(func() {
			if err := run(popular); err != nil {
				log.Fatal(err)
			}
		})
	}
	if *duration == 0 {
		all.Wait()
		return
	}
	time.Sleep(warmUp)
	before, began := done.Load(), time.Now()
	time.Sleep(*duration)
	fmt.Printf("%.0f operations a second, %d refused\n", float64(done.Load()-before)/time.Since(began).Seconds(), refused.Load())
}

type session struct {
	token []byte
	// keys are those of its command, and names has their bytes.
	keys  [][]byte
	names []byte
}

// run returns only once it has filled, or failed.
func run(popular []int32) error {
	conn, err := net.Dial("tcp", *addr)
	if err != nil {
		return err
	}
	in, sessions, value, at := resp.NewReader(conn), make([]session, *depth), make([]byte, *valueBytes), rand.N(len(popular))
	for i := range value {
		value[i] = byte(rand.Uint32())
	}
	next := func() int {
		if *duration == 0 {
			return int(filled.Add(1)) % *keyCount
		}
		at++
		return int(popular[at%len(popular)])
	}
	for out := []byte(nil); *duration != 0 || filled.Load() < int64(*keyCount); out = out[:0] {
		now := time.Now().UnixMicro()
		for i := range sessions {
			out = sessions[i].appendCommand(out, next, value, now)
		}
		if _, err := conn.Write(out); err != nil {
			return err
		}
		answered := 0
		for i := range sessions {
			keys, err := sessions[i].readReply(in)
			if err != nil {
				return err
			}
			answered += keys
		}
		done.Add(int64(answered))
	}
	return nil
}

func (s *session) choose(keys int, next func() int) {
	s.keys, s.names = s.keys[:0], s.names[:0]
	for range keys {
		at := len(s.names)
		s.names = strconv.AppendInt(append(s.names, "key"...), int64(100_000_000+next()), 10)
		s.keys = append(s.keys, s.names[at:])
	}
}

func (s *session) appendCommand(out []byte, next func() int, value []byte, now int64) []byte {
	if s.token == nil || rand.N(sessionCalls) == 0 {
		s.token = append(s.token[:0], token.New...)
	}
	switch {
	case *duration == 0 || rand.Float64() < *writeShare:
		s.choose(1, next)
		copy(value, s.keys[0])
		var room [48]byte
		id := strconv.AppendUint(append(strconv.AppendInt(room[:0], now, 10), '-'), rand.Uint64()|1<<63, 16)
		return resp.AppendCommand(out, []byte("WP.SET"), s.keys[0], value, s.token, []byte("ID"), id)
	case rand.N(pageShare) == 0:
		s.choose(pageKeys, next)
		out = resp.AppendBulk(resp.AppendArray(out, 2+pageKeys), "WP.MGET")
		for _, key := range s.keys {
			out = resp.AppendBulk(out, key)
		}
		return resp.AppendBulk(out, s.token)
	}
	s.choose(1, next)
	return resp.AppendCommand(out, []byte("WP.GET"), s.keys[0], s.token)
}

// readReply returns how many keys the command read or wrote.
func (s *session) readReply(in *resp.Reader) (keys int, err error) {
	v, err := in.Next()
	values := 0
	if err == nil && v.Kind == resp.Array {
		values = len(s.keys)
		v, err = in.Next()
	}
	if err != nil || v.Kind == resp.Error {
		refused.Add(1)
		return 0, err
	}
	s.token = append(s.token[:0], v.Text...)
	for _, key := range s.keys[:values] {
		v, err = in.Next()
		if err != nil {
			return 0, err
		}
		if v.Kind == resp.Bulk && !bytes.HasPrefix(v.Text, key) {
			return 0, errors.New("a value is not its key's")
		}
	}
	return len(s.keys), nil
}
