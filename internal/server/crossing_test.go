package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// Sessions from the east read in the west, and retry at once. A cut may not double the p99 of local
// sessions, on a connection of their own or on one that they share with those, whose replies come in order.
// The fault suite has this story on real processes. See journal/decisions/checking/a-ratio-of-two-tails.md.
func TestSessionsThatCrossACutDelayNoLocalOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const east, west, retriers, length = 0, 1, 8, 4 * time.Second
		c := startVirtual(t)
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		defer wg.Wait()
		defer cancel()

		var crossing atomic.Pointer[string]
		crossing.Store(new("new"))
		crossingRead := func() [][]string { return [][]string{{"WP.GET", "fare", *crossing.Load()}} }
		traveller := c.connect(east)
		wg.Go(func() {
			for token := "new"; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if reply := exchange(t, traveller, []string{"WP.SET", "fare", "455", token, "ID", "*"})[0]; reply.Err() == nil {
					written := string(reply.Text)
					token = written
					time.AfterFunc(farDelay, func() { crossing.Store(&written) })
				}
			}
		})
		var refusals atomic.Int64
		for range retriers {
			conn := c.connect(west)
			wg.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					for _, reply := range exchange(t, conn, slices.Repeat(crossingRead(), 16)...) {
						if reply.Kind == resp.Error {
							refusals.Add(1)
						}
					}
				}
			})
		}

		own, shared := c.connect(west), c.connect(west)
		measure := func() (p99 [2]time.Duration) {
			var both sync.WaitGroup
			both.Go(func() { p99[0] = localP99(t, own, length, func() [][]string { return nil }) })
			p99[1] = localP99(t, shared, length, crossingRead)
			both.Wait()
			return p99
		}
		before := measure()
		c.cut.Store(true)
		during := measure()
		for i, where := range []string{"their own", "a shared"} {
			t.Logf("local sessions on %s connection: p99 %v, and %v in the cut", where, before[i], during[i])
			if during[i] > 2*before[i] {
				t.Error("that is over twice as long")
			}
		}
		if refusals.Load() < 1000 {
			t.Errorf("only %d crossing reads were refused", refusals.Load())
		}
	})
}

// localP99 times sessions of a write and ten reads, each behind the commands that ahead gives.
func localP99(t *testing.T, c *rawresp.Conn, length time.Duration, ahead func() [][]string) time.Duration {
	var took []time.Duration
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		id := rawresp.NewID(0)
		began, key := time.Now(), fmt.Sprint("cart:", id)
		command := []string{"WP.SET", key, "12A", "new", "ID", id}
		for range 11 {
			sent := time.Now()
			replies := exchange(t, c, append(ahead(), command)...)
			reply := replies[len(replies)-1]
			if reply.Err() != nil || time.Since(sent) > 100*time.Millisecond {
				t.Errorf("a local session's %s took %v, and got the error %v", command[0], time.Since(sent), reply.Err())
				return 0
			}
			if reply.Kind == resp.Array {
				reply = reply.Elems[0]
			}
			command = []string{"WP.GET", key, string(reply.Text)}
		}
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	return took[len(took)*99/100]
}

// exchange sends the commands at once, and returns their replies.
func exchange(t *testing.T, c *rawresp.Conn, commands ...[]string) []resp.Value {
	err := c.Send(time.Minute, commands...)
	replies := make([]resp.Value, len(commands))
	for i := 0; i < len(replies) && err == nil; i++ {
		replies[i], err = c.Replies.Read()
	}
	if err != nil {
		t.Error(err)
	}
	return replies
}
