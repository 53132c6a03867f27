package faults

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// besideCallsInVain sends a node 16,000 copies of a command in each 100 ms, which is how
// many sessions would wait there. It requires that plain reads of a sound key stay quick.
func (r *rig) besideCallsInVain(n node, sound string, command ...string) {
	r.t.Helper()
	const connections, each, soundLimit = 500, 32, 5 * time.Millisecond
	batch := bytes.Repeat(resp.AppendCommand(nil, command...), each)
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*time.Second)
	defer cancel()
	s := r.session(n)
	s.plain, s.tries = r.connect(n), 1
	var wg sync.WaitGroup
	var refusals atomic.Int64
	for i := range connections {
		c := r.connect(n)
		wg.Go(func() {
			defer c.Close()
			time.Sleep(readLimit * time.Duration(i) / connections)
			for due, buf := time.Now(), make([]byte, 8<<10); ctx.Err() == nil; time.Sleep(time.Until(due)) {
				due = due.Add(readLimit)
				_, err := c.Write(batch)
				for lines := 0; lines < each && err == nil; {
					var got int
					got, err = c.Read(buf)
					lines += bytes.Count(buf[:got], []byte("\n"))
					refusals.Add(int64(bytes.Count(buf[:got], []byte("-TRYAGAIN"))))
				}
			}
		})
	}
	var took []time.Duration
	began := r.now()
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if s.read(sound) == nil {
			cancel()
		}
		took = append(took, s.last.length())
	}
	wg.Wait()
	median := percentile(took, 50)
	r.t.Logf("beside %d refusals of %s, a sound GET took %v, and %v at p99", refusals.Load(), command[0], median, percentile(took, 99))
	if median > soundLimit || refusals.Load() < 10*connections*each {
		r.t.Errorf("want at most %v, beside ten rounds of refusals", soundLimit)
	}
	r.served(func(a attempt) bool { return a.from >= began })
}

func TestCallsThatWaitInVainDelayNoOthers(t *testing.T) {
	t.Run("for a region", func(t *testing.T) {
		r := start(t, 2, 3)
		east, west := r.nodesIn("us-east")[0], r.nodesIn("us-west")[0]
		r.fault("cut", "us-east")
		token := r.say(r.connect(east), "WP.SET fare 455 new ID *")[1:]
		r.besideCallsInVain(west, "seat", "WP.GET", "fare", token)
		r.besideCallsInVain(west, "seat", "WP.SET", "fare", "399", token, "ID", rawresp.NewID(0))
	})
	for _, fault := range []string{"kill", "pause"} {
		t.Run("for a group after a "+fault, func(t *testing.T) {
			r := start(t, 1, 6)
			holders, keys := r.holders(), names("seat", 100)
			dead := holders("fare")
			sound := keys[slices.IndexFunc(keys, func(key string) bool { return !slices.Contains(dead, holders(key)[0]) })]
			n := r.node(holders(sound)[0])
			r.fault(fault, dead[0])
			r.fault(fault, dead[1])
			r.besideCallsInVain(n, sound, "WP.SET", "fare", "399", "new", "ID", rawresp.NewID(0))
			r.besideCallsInVain(n, sound, "WP.GET", "fare", "new")
		})
	}
}
