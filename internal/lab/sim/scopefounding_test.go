package sim

import (
	"fmt"
	"testing"
)

// Each loss comes at some moment between the proposal of a scope and its first write.
func TestAScopeIsFoundedThroughALoss(t *testing.T) {
	losses := map[string]func(*world){
		"a disk": func(w *world) {
			w.regions[1][0].damage()
			w.regions[1][0].disk.batches = nil
			w.restartAfter(w.regions[1][0], 50*ms)
		},
		"every process of a region": func(w *world) {
			for _, m := range w.regions[1] {
				w.crashFor(m, 50*ms)
			}
		},
		"a region": func(w *world) {
			w.lostRegion = 1 << 2
			w.retire()
		},
	}
	for name, lose := range losses {
		for _, fenced := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", fenced ", fenced), func(t *testing.T) {
				direct(t, Chaos, []int{3, 3, 3}, asItIs, func(w *world) {
					w.runFor(second)
					resident := w.set(w.regions[1][1], 1, newSession())
					kept := w.lastWrite()
					w.propose(0, 1<<1|1<<2)
					w.runUntil(w.now+second, func() bool { return w.scopes().Fenced == fenced })
					w.runFor(w.between(0, 120*ms))
					lose(w)
					w.runFor(second)
					w.awaitScopes()
					w.runFor(second)
					resident = w.set(w.regions[0][0], 0, resident)
					w.shows(w.ask(&call{m: w.regions[1][0], keys: []int{0, 1}, session: resident}), w.lastWrite(), kept)
				})
			})
		}
	}
}
