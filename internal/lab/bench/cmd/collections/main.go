// Command collections times commands on a sorted set and a hash of several sizes, on Waypoint or on Valkey.
// Each caller has a connection, and one command in flight. Members are drawn evenly.
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

var (
	addr     = flag.String("addr", "", "the server")
	sizes    = flag.String("sizes", "100,10000,1000000", "the numbers of members, with commas between them")
	only     = flag.String("only", "", "time only the uses whose names begin so")
	callers  = flag.Int("callers", 16, "how many there are")
	wait     = flag.Bool("wait", false, "send WAIT 1 0 with each change, for Valkey")
	watch    = flag.Bool("watch", false, "only read another key of Waypoint's until the input ends, and print the longest wait")
	duration = flag.Duration("duration", 2*time.Second, "how long to time each use")
)

const timeout = 10 * time.Second

// A use is a command on the key that another fills. In it, @ stands for a member and # for a number.
type use struct {
	name, fill, command string
	changes             bool
}

var uses = []use{
	{"ZINCRBY", "ZADD", "ZINCRBY 1 @", true},
	{"ZADD far", "ZADD", "ZADD # @", true},
	{"ZREVRANK", "ZADD", "ZREVRANK @", false},
	{"ZREVRANGE", "ZADD", "ZREVRANGE 0 9", false},
	{"HSET", "HSET", "HSET @ #", true},
	{"HGET", "HSET", "HGET @", false},
}

func main() {
	if flag.Parse(); *addr == "" {
		log.Fatal("give -addr")
	}
	if *watch {
		fmt.Println(longestWait().Round(100 * time.Microsecond))
		return
	}
	for _, u := range uses {
		if !strings.HasPrefix(u.name, *only) {
			continue
		}
		fmt.Printf("%-10s", u.name)
		for text := range strings.SplitSeq(*sizes, ",") {
			size, err := strconv.Atoi(text)
			if err != nil {
				log.Fatal(err)
			}
			fmt.Printf(" %8.0f", u.rate(fill(u.fill, size), size))
		}
		fmt.Println()
	}
}

func member(i int) string { return fmt.Sprintf("m%012d", i) }

func dial() *rawresp.Conn {
	c, err := new(rawresp.Pool).Dial(*addr, timeout)
	if err != nil {
		log.Fatal(err)
	}
	return c
}

// do returns the first reply.
func do(c *rawresp.Conn, commands ...[]string) (first resp.Value) {
	err := c.Send(timeout, commands...)
	for i := 0; i < len(commands) && err == nil; i++ {
		var reply resp.Value
		if reply, err = c.Replies.Read(); err == nil && reply.Kind == resp.Error {
			log.Fatalf("%s: %s", commands[i][0], reply.Text)
		} else if i == 0 {
			first = reply
		}
	}
	if err != nil {
		log.Fatal(err)
	}
	return first
}

// fill returns the key, which it leaves alone if that is full.
func fill(command string, size int) string {
	c, key := dial(), fmt.Sprint("collections:", command, ":", size)
	defer c.Close()
	length := map[string]string{"ZADD": "ZCARD", "HSET": "HLEN"}[command]
	for first := int(do(c, []string{length, key}).Int); first < size; first += 100 {
		words := []string{command, key}
		for i := first; i < min(first+100, size); i++ {
			if number := strconv.Itoa(i * 7919 % 1_000_003); command == "ZADD" {
				words = append(words, number, member(i))
			} else {
				words = append(words, member(i), number)
			}
		}
		do(c, words)
	}
	return key
}

// rate returns the calls of a second.
func (u use) rate(key string, size int) float64 {
	var calls atomic.Int64
	var running sync.WaitGroup
	shape, began := strings.Fields(u.command), time.Now()
	for range *callers {
		running.Go(func() {
			c, commands := dial(), [][]string{append([]string{shape[0], key}, shape[1:]...)}
			defer c.Close()
			if u.changes && *wait {
				commands = append(commands, []string{"WAIT", "1", "0"})
			}
			for ; time.Since(began) < *duration; calls.Add(1) {
				for i, word := range shape {
					switch word {
					case "@":
						commands[0][i+1] = member(rand.IntN(size))
					case "#":
						commands[0][i+1] = strconv.Itoa(rand.IntN(1_000_003))
					}
				}
				do(c, commands...)
			}
		})
	}
	running.Wait()
	return float64(calls.Load()) / time.Since(began).Seconds()
}

// longestWait tells how long the node was held.
func longestWait() (longest time.Duration) {
	var ended atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // an error ends it too
		ended.Store(true)
	}()
	for c := dial(); !ended.Load(); time.Sleep(200 * time.Microsecond) {
		began := time.Now()
		do(c, []string{"WP.GET", "collections:other", "new"})
		longest = max(longest, time.Since(began))
	}
	return longest
}
