package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// withHomes runs a story in which the first region is the home of "ready" and "lock:", and other keys are free.
func withHomes(t *testing.T, story func(t *testing.T, c *virtualCluster, home, far *resptest.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		c := startVirtual(t, "ready", "lock:")
		time.Sleep(time.Second)
		story(t, c, c.talkTo(homeRegion), c.talkTo(farRegion))
	})
}

func TestAResetFromAnotherRegionErasesNoLaterIncrement(t *testing.T) {
	withHomes(t, func(_ *testing.T, _ *virtualCluster, home, far *resptest.Conn) {
		for reset, reply := range map[string]string{
			"DEL lock:1": ":1", "SET lock:1 0": "+OK", "MSET lock:1 0 fare 399": "+OK", "PEXPIRE lock:1 0": ":1", "WP.DEL lock:1 new ID *": "$",
		} {
			home.Expect("SET lock:1 4", "+OK")
			home.Expect("INCR lock:1", ":5")
			time.Sleep(time.Second)
			far.Expect(reset, reply)
			home.Expect("INCR lock:1", ":1")
			time.Sleep(time.Second)
			far.Expect("GET lock:1", "$1")
		}
	})
}

func TestOnlyOneDeleteTakesACode(t *testing.T) {
	withHomes(t, func(t *testing.T, c *virtualCluster, home, _ *resptest.Conn) {
		pipeline := append(slices.Repeat([][]string{{"SET", "fare", "399"}}, 2*minTogether), []string{"DEL", "lock:1"})
		for _, take := range [][][]string{{{"DEL", "lock:1"}}, {{"DEL", "lock:0", "lock:1"}}, {{"MULTI"}, {"UNLINK", "lock:1"}, {"EXEC"}}, pipeline} {
			home.Expect("SET lock:1 ada", "+OK")
			var callers sync.WaitGroup
			var taken atomic.Int64
			for _, region := range []int{homeRegion, homeRegion, farRegion, farRegion} {
				callers.Go(func() {
					last := exchange(t, c.connect(region), take...)[len(take)-1]
					if len(last.Elems) > 0 {
						last = last.Elems[0]
					}
					testutil.NoError(t, last.Err())
					taken.Add(last.Int)
				})
			}
			if callers.Wait(); taken.Load() != 1 {
				t.Errorf("%q took the code %d times", take, taken.Load())
			}
		}
	})
}

// Each read ends a run, so that the writes go to the home one by one.
func TestAPipelineOfFarWritesThatWasGivenUpUndoesNoLaterWrite(t *testing.T) {
	const ahead = 10
	for _, last := range []string{"SET lock:a old", "DEL lock:a", "MSET lock:a old lock:b old", "GETSET lock:a old", "SET fare old"} {
		withHomes(t, func(t *testing.T, c *virtualCluster, _, far *resptest.Conn) {
			var input []byte
			for i := range ahead {
				input = resp.AppendCommand(resp.AppendCommand(input, "DEL", fmt.Sprint("lock:", i)), "GET", "seat")
			}
			words := strings.Fields(last)
			far.Send(string(resp.AppendCommand(input, words...)))
			time.Sleep(2 * maxStall)
			second := c.talkTo(farRegion)
			second.Expect("SET "+words[1]+" new", "+OK")
			for range 2 * ahead {
				testutil.NoError(t, far.Reply().Err())
			}
			far.Reply()
			time.Sleep(time.Second)
			if got := string(second.Do("GET", words[1]).Text); got != "new" {
				t.Errorf("after %s, the key has %q", last, got)
			}
		})
	}
}

func TestAPipelineOfFarWritesSharesItsTrips(t *testing.T) {
	withHomes(t, func(t *testing.T, c *virtualCluster, _, _ *resptest.Conn) {
		timed := func(commands ...[]string) time.Duration {
			began := time.Now()
			for _, reply := range exchange(t, c.connect(farRegion), commands...) {
				testutil.NoError(t, reply.Err())
			}
			return time.Since(began)
		}
		var deletes, sets [][]string
		for i := range 12 {
			deletes, sets = append(deletes, []string{"DEL", fmt.Sprint("lock:", i)}), append(sets, []string{"SET", fmt.Sprint("lock:", i), "v"})
		}
		one := timed(deletes[0])
		if many := timed(deletes...); many > 3*one {
			t.Errorf("one delete took %v, and 12 took %v", one, many)
		}
		if many := timed(slices.Concat(sets, deletes[:1], sets)...); many > 6*one {
			t.Errorf("one delete took %v, and one among 24 sets %v", one, many)
		}
	})
}

func TestAFreeKeyTakesATTLAndNoDecision(t *testing.T) {
	withHomes(t, func(t *testing.T, c *virtualCluster, _, far *resptest.Conn) {
		far.Expect("INCR views:7", `-ERR this command is a decision, and its key has no home; nothing was done; run: waypoint home set "views:" region-1`)
		c.cut.Store(true)
		do := func(command, want string) {
			t.Helper()
			reply := far.Do(append([]string{"WP.DO", "fare", string(far.Do("WP.TOKEN").Text), "ID", "*"}, strings.Fields(command)...)...)
			if len(reply.Elems) == 2 {
				far.Do("WP.TOKEN", string(reply.Elems[0].Text))
				reply = reply.Elems[1]
			}
			if got := resptest.Text(reply); !strings.HasPrefix(got, want) {
				t.Errorf("%s gave %s, want %s", command, got, want)
			}
		}
		do("PEXPIRE 5000", ":0")
		far.Expect("SET fare "+strings.Repeat("9", 1<<20+1), "+OK")
		do("PERSIST", ":0")
		do("EXPIRE 600", ":1")
		far.Expect("TTL fare", ":600")
		do("PERSIST", ":1")
		far.Expect("TTL fare", ":-1")
		do("EXPIRE soon", "-ERR value is not an integer")
		do("EXPIRE 600 NX", "-ERR this command is a decision")
		do("PEXPIREAT 1", ":1")
		far.Expect("EXISTS fare", ":0")
	})
}

func TestACutStopsOnlyTheWritesOfKeysThatAreHomedBeyondIt(t *testing.T) {
	withHomes(t, func(t *testing.T, c *virtualCluster, home, far *resptest.Conn) {
		far.Expect("SET lock:1 ada", "+OK")
		c.cut.Store(true)
		time.Sleep(2 * time.Second)
		home.Expect("SET lock:2 bob NX", "+OK")
		var run [][]string
		for i := range 2 * minTogether {
			run = append(run, []string{"SET", fmt.Sprint("fare:", i), "399"})
		}
		run = append(run, []string{"SET", "lock:1", "eve"}, []string{"GET", "lock:1"})
		conn, began := c.connect(farRegion), time.Now()
		replies := exchange(t, conn, run...)
		for i, reply := range replies[:len(run)-1] {
			if refused := resptest.Retryable(reply); refused != (run[i][1] == "lock:1") {
				t.Errorf("%q gave %s", run[i], resptest.Text(reply))
			}
		}
		if got := resptest.Text(replies[len(run)-1]); got != "$ada" || time.Since(began) > 100*time.Millisecond {
			t.Errorf("the read gave %s after %v", got, time.Since(began))
		}
	})
}

func TestAHomedRowIsLoadedInAnyRegion(t *testing.T) {
	withHomes(t, func(t *testing.T, c *virtualCluster, home, _ *resptest.Conn) {
		cache := testutil.Must(client.Dial(t.Context(), client.Options{Addrs: []string{"region-1.test:1"}, DialContext: c.dialServer}))
		defer cache.Close()
		loads := 0
		expectLoads := func(key string, want int) {
			t.Helper()
			began := time.Now()
			row, err := cache.GetOrLoad(client.WithSession(t.Context(), client.NewSession()), key, time.Hour, func(context.Context) ([]byte, error) {
				loads++
				return []byte("row"), nil
			})
			if string(row) != "row" || err != nil || loads != want || time.Since(began) > time.Second {
				t.Fatalf("got %q, %v after %d loads and %v", row, err, loads, time.Since(began))
			}
		}
		expectLoads("lock:row", 1)
		expectLoads("lock:row", 1)
		home.Expect("DEL lock:row", ":1")
		time.Sleep(time.Second)
		expectLoads("lock:row", 2)
		expectLoads("lock:row", 2)
		c.cut.Store(true)
		time.Sleep(2 * time.Second)
		expectLoads("lock:row", 2)
		expectLoads("lock:other", 3)
	})
}
