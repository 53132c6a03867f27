package sim

import "testing"

// The second region's backlog opens a gap that its cut cannot pass, since one of its groups is down.

func TestAGroupThatIsDownHidesNoThirdRegionsWrites(t *testing.T) {
	for name, leave := range map[string]func(*world) (comeBack func()){
		"after a cut": func(w *world) func() { return w.isolateRegion(0) },
		"after a restart": func(w *world) func() {
			stopAll(w.regions[0])
			return func() { startAll(w.regions[0]) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 6, 3}, twoShards, func(w *world) {
				down := w.regions[1][:3]
				w.runFor(second)
				stopAll(down)
				defer startAll(down)
				w.overwriteAbroad(10)
				if !w.showsThirdRegion() {
					w.failf("the group's failure alone hid a write")
				}
				comeBack := leave(w)
				w.overwriteAbroad(40)
				comeBack()
				if !w.showsThirdRegion() {
					w.failf("the first region still hides the third's writes")
				}
			})
		})
	}
}

// The third region's gap then ends inside the second's; see open_test.go.
func TestAGroupThatFailsDuringACutHidesNoThirdRegionsWrites(t *testing.T) {
	expectFailure(t, "a group that is down", "still hides", Chaos, []int{3, 6, 3}, twoShards, func(w *world) {
		down := w.regions[1][:3]
		w.runFor(second)
		mend := w.isolateRegion(0)
		w.overwriteAbroad(40)
		stopAll(down)
		defer startAll(down)
		w.overwriteAbroad(40)
		mend()
		if !w.showsThirdRegion() {
			w.failf("the first region still hides the third's writes")
		}
	})
}

func (w *world) overwriteAbroad(times int) {
	third := w.regions[2][0]
	for range times {
		w.set(w.regions[1][3], 1, newSession())
		w.set(third, 3, w.set(third, 0, newSession()))
		w.runFor(100 * ms)
	}
}

// showsThirdRegion reports whether the first region comes to show a new write of the third.
func (w *world) showsThirdRegion() bool {
	reader := w.machines[0]
	w.set(w.regions[2][0], 3, newSession())
	w.runFor(3 * second)
	read := w.get(reader, 3, w.get(reader, 0, newSession()).session)
	w.expect(nil, read)
	return read.got[0] == w.lastWrite()
}
