package sim

import (
	"flag"
	"fmt"
	"runtime"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

var collectionSeeds = flag.Uint64("collection-seeds", 200, "how many random schedules with large collections to run")

func TestSchedulesWithLargeCollections(t *testing.T) {
	counts := map[string]int64{}
	for result := range Many(1, *collectionSeeds, runtime.GOMAXPROCS(0), Options{Decisions: true, Collections: true}) {
		if result.Err != nil {
			t.Fatalf("seed %d: %v\nreplay: %s", result.Seed, result.Err, result.Replay())
		}
		for what, n := range result.Counts {
			counts[what] += n
		}
	}
	for _, what := range []string{"reads of pages checked", "homes moved", "node: state copies", "restarts that kept the memory", "images loaded"} {
		if counts[what] == 0 {
			t.Errorf("%d schedules had no %q", *collectionSeeds, what)
		}
	}
}

func withTinyPages(p *plan) { p.tuning.Collections = keycmd.TinySizes }

// appendToSeat adds the nth tag to a ledger that the seat holds in a form.
func (w *world) appendToSeat(form *pagedForm, n int) gateway.Op {
	script := must(keycmd.EncodeScript(nil, []byte("local k, n = KEYS[1], 0 "+form.add+" return n"), [][]byte{fmt.Appendf(nil, "t%03x", n)}, false))
	return w.seatOp(gateway.Decide, script)
}

// Random schedules seldom take a view between the entries of one batch.
func TestPagesShowWithTheirHeadAtEveryView(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(withTinyPages), func(w *world) {
		for _, form := range pagedForms {
			w.insist(w.regions[0][0], w.seatDecision("DEL"))
			for round := range 8 {
				w.insist(w.regions[0][1], gateway.Op{Kind: gateway.Freeze})
				change := w.insist(w.regions[0][0], w.appendToSeat(form, round))
				var reads []*gateway.Op
				left, exact := 0, 0
				for _, m := range []*machine{w.regions[0][1], w.regions[1][1]} {
					for before := range stamp.Time(40) {
						view := change.Token
						view.Cut[0] -= before
						read, export := pagedRead(form, [][]byte{seat}, false), pagedRead(form, [][]byte{seat}, false)
						export.Plain, export.Exact = true, &view.Cut
						for _, op := range []*gateway.Op{&read, &export} {
							op.Token, op.Done = view, func(*gateway.Op) { left-- }
							left, reads = left+1, append(reads, op)
							m.submit(op)
						}
					}
				}
				w.stepUntil("the reads", func() bool { return left == 0 })
				for i, read := range reads {
					if read.Err != nil && i < len(reads)/2 {
						w.failf("refused: a read in the home, at %v: %v", read.Token.Cut, read.Err)
					} else if read.Err != nil {
						continue
					}
					if value, _ := w.pagedValue(form, read); len(value)/oracle.TagBytes == round && read.Exact != nil {
						exact++
					}
				}
				if exact == 0 {
					w.failf("no export was shown the value from before the change")
				}
				w.runFor(100 * ms)
			}
		}
	})
}
