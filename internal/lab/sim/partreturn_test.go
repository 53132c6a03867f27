package sim

import "testing"

// The cut must not rest where the second group stopped, which is in the first one's outage.
func TestARegionServesWhileAnotherReturnsGroupByGroup(t *testing.T) {
	direct(t, Chaos, []int{3, 6}, twoShards, func(w *world) {
		defer w.returnInPart(nil)()
		read := w.get(w.machines[0], 0, newSession())
		w.expect(nil, w.get(w.machines[0], 0, read.session))
	})
}

func TestASessionThatBeganAfterARestoreIsServed(t *testing.T) {
	direct(t, Disaster, []int{6, 3}, twoShards, func(w *world) {
		home, far := w.regions[0], w.regions[1][0]
		w.runFor(second)
		backUp(home)
		w.runFor(second)
		stopAll(home[:3])
		w.runFor(100 * ms)
		w.restoreWhole(home)
		w.runFor(100 * ms)
		startAll(home[:3])
		w.runFor(w.between(second, 2*second))
		read := w.get(far, sparedKey, newSession())
		w.expect(nil, read)
		startAll(home)
		w.awaitReady()
		w.runFor(verdictWithin)
		w.expect(nil, w.ask(&call{m: home[0], keys: []int{0, 1}, session: read.session}))
	})
}

// The third region gets the watermark by way of the first. Were its cut to go on alone, its writes would not show.
func TestACutThatWaitsBeforeAnOutageHidesNoThirdRegionsWrites(t *testing.T) {
	direct(t, Chaos, []int{3, 6, 3}, twoShards, func(w *world) {
		defer w.returnInPart(w.regions[2])()
		third := w.regions[2][0]
		w.set(third, 1, w.get(third, 0, newSession()).session)
		w.runFor(second)
		w.shows(w.get(w.machines[0], 1, newSession()), w.lastWrite())
		w.expect(nil, w.get(w.machines[0], 0, w.get(w.machines[0], 0, newSession()).session))
	})
}

// returnInPart stops the second region group by group, and starts the first again, cut from some machines.
func (w *world) returnInPart(cutOff []*machine) (finish func()) {
	early, late := w.regions[1][:3], w.regions[1][3:]
	w.runFor(second)
	w.set(early[0], 0, newSession())
	w.runFor(second)
	stopAll(early)
	w.runFor(200 * ms)
	stopAll(late)
	w.runFor(second)
	mend := w.cutBetween(early, cutOff)
	startAll(early)
	w.runFor(6 * second)
	return func() { mend(); startAll(late) }
}
