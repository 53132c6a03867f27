package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

const (
	largeLimit = 256 << 20
	largeBytes = 1 << 20
	largeKeys  = 60
)

// startLarge returns a cluster that holds keys whose values are their own name, repeated.
func startLarge(t *testing.T, nodes int) (r *rig, keys []string) {
	r, keys = start(t, 1, nodes, fmt.Sprint("--memory-limit=", largeLimit)), names("large", largeKeys)
	c := r.connect(r.file.Nodes[0])
	for _, key := range keys {
		r.insist(c, []string{"SET", key, largeValue(key)})
	}
	r.awaitSeen(c, keys[largeKeys-1])
	return r, keys
}

// awaitSeen waits until a new session finds the key, and returns that session's token.
func (r *rig) awaitSeen(c *rawresp.Conn, key string) (token string) {
	r.t.Helper()
	r.seenInTime(key+" is visible", func() bool {
		seen := r.insist(c, []string{"WP.GET", key, "new"})[0].Elems
		token = string(seen[0].Text)
		return seen[1].Kind != resp.Null
	})
	return token
}

func largeValue(text string) string { return strings.Repeat(text, largeBytes/len(text)) }

// beside runs work while another client of the node reads, and checks that those
// reads neither stall nor fail, and that the node stays within its memory.
func (r *rig) beside(n node, work func()) {
	r.t.Helper()
	c, pid := r.connect(n), r.dev.File().Nodes[slices.IndexFunc(r.file.Nodes, func(o node) bool { return o.Name == n.Name })].PID
	ctx, stop := context.WithCancel(r.t.Context())
	defer stop()
	var peak uint64
	var slowest span
	var watcher errgroup.Group
	watcher.Go(func() error {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			began := r.now()
			if reply, err := c.Do(patience, "WP.GET", "small", "new"); outcome(reply, err) != "" {
				return fmt.Errorf("another client's read failed: %w", errors.Join(err, reply.Err()))
			}
			if took := (span{began, r.now()}); took.length() > slowest.length() {
				slowest = took
			}
			info, err := (&process.Process{Pid: int32(pid)}).MemoryInfo()
			if err != nil {
				return err
			}
			peak = max(peak, info.RSS)
		}
		return nil
	})
	work()
	stop()
	r.must(watcher.Wait())
	r.t.Logf("the node occupied up to %d MiB, and the slowest other read took %v", peak>>20, slowest.length())
	if peak > largeLimit*5/4+100<<20 {
		r.t.Error("the node is over its memory limit")
	}
	if r.overran("the slowest other read", slowest, readLimit) {
		r.t.Error("another client's read stalled")
	}
}

func TestLargeReadsAreAnswered(t *testing.T) {
	r, keys := startLarge(t, 6) // so that some are local, and some forwarded
	c := r.connect(r.file.Nodes[0])
	token := r.awaitSeen(c, keys[largeKeys-1]) // that write depends on all the others
	// A new session reads at the floor of whichever replica answers.
	for _, n := range r.file.Nodes {
		other := r.connect(n)
		for _, key := range keys {
			r.awaitSeen(other, key)
		}
	}
	r.outlastInTime(r.file.Nodes)
	for _, commands := range [][][]string{
		{slices.Concat([]string{"WP.MGET"}, keys, []string{"new"})},
		{slices.Concat([]string{"WP.VIEW"}, keys, []string{"new"})},
		forEach(keys, "WP.GET", "KEY", "new"),
		{slices.Concat([]string{"WP.MGET"}, keys, []string{token})},
		{slices.Concat([]string{"WP.VIEW"}, keys, []string{token})},
		{slices.Concat([]string{"MGET"}, keys)},
		forEach(keys, "GET", "KEY"),
		forEach(keys, "WP.GET", "KEY", token),
		forEach(keys, "GETRANGE", "KEY", "0", "-1"),
	} {
		for range 3 {
			replies, err := pipeline(c, commands)
			r.must(err)
			var values []resp.Value
			for _, reply := range replies {
				values = append(append(values, reply), reply.Elems...)
			}
			if i := slices.IndexFunc(values, func(v resp.Value) bool { return v.Kind == resp.Error }); i >= 0 {
				t.Errorf("%s: %v", commands[0][0], values[i].Err())
				continue
			}
			values = slices.DeleteFunc(values, func(v resp.Value) bool { return len(v.Text) <= tokenLimit })
			if !slices.EqualFunc(values, keys, func(v resp.Value, key string) bool { return string(v.Text) == largeValue(key) }) {
				t.Fatalf("%s gave the wrong values", commands[0][0])
			}
		}
	}
}

// The values are fetched after the snapshot is chosen, and must still be of it.
func TestLargeReadIsOneSnapshotWhileItsKeysChange(t *testing.T) {
	r, keys := startLarge(t, 6)
	keys = keys[:24]
	ctx, stop := context.WithCancel(t.Context())
	writer, reader := r.connect(r.file.Nodes[1]), r.connect(r.file.Nodes[0])
	write := func(round int) error {
		for _, key := range keys {
			for done := false; !done; {
				reply, err := writer.Do(patience, "SET", key, largeValue(fmt.Sprint(round, " ")))
				if done = !retryable(outcome(reply, nil)); err != nil {
					return err
				}
			}
		}
		return nil
	}
	r.must(write(0))
	var writing errgroup.Group
	writing.Go(func() (err error) {
		for round := 1; err == nil && ctx.Err() == nil; round++ {
			err = write(round)
		}
		return err
	})
	for range 20 {
		var rounds []int
		for _, value := range r.insist(reader, slices.Concat([]string{"MGET"}, keys))[0].Elems {
			digits, _, _ := bytes.Cut(value.Text, []byte(" "))
			round, err := strconv.Atoi(string(digits))
			r.must(err)
			rounds = append(rounds, -round)
		}
		if !slices.IsSorted(rounds) || rounds[len(rounds)-1]-rounds[0] > 1 {
			t.Errorf("keys that are written in turn were read at rounds %v", rounds)
		}
	}
	stop()
	r.must(writing.Wait())
}

func TestLargeRepliesAreCountedBeforeTheyAreBuilt(t *testing.T) {
	r, keys := startLarge(t, 3)
	n, mget := r.file.Nodes[0], slices.Concat([]string{"WP.MGET"}, keys, []string{"new"})
	const reads = 20
	r.beside(n, func() {
		var unread []*rawresp.Conn
		for range reads {
			unread = append(unread, r.connect(n))
			r.must(unread[len(unread)-1].Send(patience, slices.Repeat([][]string{mget}, reads)...))
		}
		for _, key := range keys {
			r.insist(r.connect(n), []string{"GET", key})
		}
		for _, c := range unread {
			c.Close()
		}
		eager := r.connect(n)
		left := reads
		r.eventually("each read is answered", func() bool { // one that is refused goes again
			r.must(eager.Send(patience, slices.Repeat([][]string{mget}, left)...))
			for range left {
				reply, err := eager.Replies.Read()
				if r.must(err); len(reply.Elems) == 1+largeKeys {
					left--
				} else if !retryable(outcome(reply, nil)) {
					t.Fatalf("got %d elements, and %v", len(reply.Elems), reply.Err())
				}
			}
			return left == 0
		})
	})
}

func TestHalfSentCommandsStayWithinTheLimit(t *testing.T) {
	r := start(t, 1, 3, fmt.Sprint("--memory-limit=", largeLimit))
	n := r.file.Nodes[0]
	command := resp.AppendCommand(nil, "SET", "fare", testutil.Noise("v", 200<<10))
	r.beside(n, func() {
		for i := range 10_000 {
			c := r.connect(n)
			r.must(c.SetDeadline(time.Now().Add(patience)))
			_, _ = c.Write(command[:[]int{60 << 10, 60 << 10, 60 << 10, 5 << 10, 150 << 10}[i%5]]) // the node may hang up
		}
		r.eventually("a whole command is taken", func() bool {
			return outcome(r.connect(n).Do(patience, "SET", "fare", largeValue("455"))) == ""
		})
	})
}
