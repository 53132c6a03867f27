// Command lone times calls that are made one at a time, as most services make them, through the
// Go client and on a bare socket, which is the floor. It needs a running cluster with no keys.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"syscall"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

var (
	addr = flag.String("addr", "127.0.0.1:7001", "a node")
	span = flag.Duration("for", 2*time.Second, "how long to make each kind of call")
	gap  = flag.Duration("gap", 0, "the pause between calls")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, cancel := context.WithCancel(client.WithSession(context.Background(), client.NewSession()))
	defer cancel()
	c, err := client.Dial(ctx, client.Options{Addrs: []string{*addr}})
	if err != nil {
		return err
	}
	defer c.Close()
	socket, err := net.Dial("tcp", *addr)
	if err != nil {
		return err
	}
	defer socket.Close()
	const key = "bench:lone"
	in, get, value := resp.NewReader(socket), resp.AppendCommand(nil, "WP.GET", key, "new"), make([]byte, 300)
	return errors.Join(
		measure("Set", func() error { return c.Set(ctx, key, value, time.Minute) }),
		measure("Get", func() error {
			got, _, err := c.Get(ctx, key)
			if err == nil && len(got) != len(value) {
				return fmt.Errorf("read %d bytes of %d", len(got), len(value))
			}
			return err
		}),
		measure("WP.GET on a socket", func() error {
			if _, err := socket.Write(get); err != nil {
				return err
			}
			reply, err := in.Read()
			return errors.Join(err, reply.Err())
		}),
	)
}

func measure(name string, call func() error) error {
	var times report.Histogram
	before := usage()
	for end := time.Now().Add(*span); time.Now().Before(end); time.Sleep(*gap) {
		began := time.Now()
		if err := call(); err != nil {
			return err
		}
		times.Record(time.Since(began))
	}
	l := times.Latency()
	after, calls := usage(), float64(l.Count)
	fmt.Printf("%-20s %6.1f µs of this process's CPU, %.1f sleeps of its threads; p50 %4.0f µs, p99 %5.0f µs\n", name,
		(cpuMicros(&after)-cpuMicros(&before))/calls, float64(after.Nvcsw-before.Nvcsw)/calls, l.P50*1e3, l.P99*1e3)
	return nil
}

func usage() (u syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only for a bad argument
	return u
}

func cpuMicros(u *syscall.Rusage) float64 { return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e3 }
