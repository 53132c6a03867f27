package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// Sessions that cross between regions just as a cut begins.

// One shard's stream gets through for a little longer than the other's.
func TestASessionThatReadsAsACutBeginsIsServedSomewhere(t *testing.T) {
	direct(t, Chaos, []int{6, 6}, twoShards, func(w *world) {
		east, west := w.regions[0], w.regions[1]
		w.runFor(second)
		defer w.cutBetween(east[:3], west)()
		defer w.cutBetween(east[3:], west[:3])()
		left := w.set(east[3], 3, w.set(east[0], 0, newSession()))
		w.runFor(30 * ms)
		defer w.cutBetween(east[3:], west[3:])()
		w.set(west[3], 1, newSession())
		w.runFor(30 * ms)
		read := w.get(west[3], 1, left)
		served := func(m *machine) bool {
			return w.ask(&call{m: m, keys: []int{0, 1}, session: read.session}).op.Err == nil
		}
		if !served(east[0]) && !served(west[0]) {
			w.failf("the session is served nowhere")
		}
	})
}

// The poll's answer is the last thing to cross, ahead of the write that it tells of.
func TestASessionThatSyncedJustBeforeACutIsServedAtHome(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		m := w.regions[0][0]
		w.runFor(second)
		for _, far := range w.regions[1] {
			w.load(far, 10, 200)
		}
		for range 20 {
			w.runFor(w.between(second, second+10*ms))
			var mend func()
			sync := w.syncAll(m, newSession())
			sync.then = func(*call) { mend = w.isolateRegion(1) }
			w.send(sync, 0)
			w.stepUntil("its answer", func() bool { return mend != nil })
			w.runFor(500 * ms)
			if err := w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 0, m, sync.session, nil)).op.Err; err != nil {
				w.failf("stranded: %v", err)
			}
			mend()
		}
	})
}

// Its write has reached the outsider, and not the scope's other region.
func TestAVisitorThatReadsAsAScopesRegionIsCutOffWritesSomewhere(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider, left := w.regions[0][0], w.regions[2][0]
		w.scopeBeyondOutsider()
		visitor := w.set(left, 0, newSession())
		w.runFor(30 * ms)
		defer w.isolateRegion(2)()
		w.set(outsider, 2, newSession())
		w.runFor(20 * ms)
		visitor = w.get(outsider, 2, visitor).session
		if w.ask(w.issue(gateway.Op{Kind: gateway.Set}, 3, outsider, visitor, nil)).op.Err != nil {
			w.set(left, 3, visitor)
		}
	})
}

// The scope's other region wrote it, and the outsider has yet to hear that the one which answers has it.
func TestASessionThatMadeAFarReadJustBeforeACutWritesAtHome(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, nearerOutsider, func(w *world) {
		outsider := w.regions[0][0]
		w.scopeBeyondOutsider()
		for range 5 {
			w.runFor(w.between(2*second, 2*second+10*ms))
			w.set(w.regions[1][0], 0, newSession())
			wrote := w.lastWrite()
			var mend func()
			var reader session
			for mend == nil {
				read := &call{m: outsider, keys: []int{0}, session: newSession()}
				read.then = func(*call) {
					if mend == nil && read.op.Err == nil && read.got[0] == wrote {
						mend, reader = w.isolateRegion(0), read.session
					}
				}
				w.send(read, 0)
				w.runFor(ms)
			}
			w.runFor(500 * ms)
			w.set(outsider, 2, reader)
			mend()
		}
	})
}

func TestSessionsThatHopAsACutBeginsAreServedSomewhere(t *testing.T) {
	direct(t, Chaos, []int{6, 6}, twoShards, func(w *world) {
		w.load(w.regions[0][3], 100, 2*ms)
		w.load(w.regions[1][3], 100, 2*ms)
		w.hopUntilCut()
	})
}

// hopUntilCut has a session leave the first region each millisecond, and read a new write of the second.
func (w *world) hopUntilCut() {
	east, west := w.regions[0][0], w.regions[1][0]
	w.runFor(w.between(second, second+30*ms))
	var reads []*call
	cut := false
	for range 60 {
		w.send(w.issue(gateway.Op{Kind: gateway.Set}, 2, west, newSession(), nil), 0)
		left := w.issue(gateway.Op{Kind: gateway.Set}, 0, east, newSession(), nil)
		left.then = func(*call) {
			w.after(w.wan[0][1], func() {
				if !cut {
					reads = append(reads, &call{m: west, keys: []int{2}, session: left.session})
					w.send(reads[len(reads)-1], 0)
				}
			})
		}
		w.send(left, 0)
		w.runFor(ms)
	}
	cut = true
	defer w.isolateRegion(1)()
	w.runFor(400 * ms)
	for _, read := range reads {
		served := func(m *machine) bool {
			return w.ask(&call{m: m, keys: []int{0, 1}, session: read.session}).op.Err == nil
		}
		if !served(west) && !served(east) {
			w.failf("a session is served nowhere")
		}
	}
}
