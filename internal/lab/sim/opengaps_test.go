package sim

import "testing"

// The second region's backlog opens a gap that its cut cannot pass, and the gaps of
// all regions are stepped over together; see open_test.go.
func TestAGroupThatIsDownHidesNoThirdRegionsWrites(t *testing.T) {
	for name, leave := range map[string]func(*world) (comeBack func()){
		"after a cut": func(w *world) func() { return w.isolateRegion(0) },
		"after a restart": func(w *world) func() {
			stopAll(w.regions[0])
			return func() { startAll(w.regions[0]) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			expectFailure(t, "a group that is down", "still hides", Chaos, []int{3, 6, 3}, twoShards, func(w *world) {
				reader, down, rest, third := w.machines[0], w.regions[1][:3], w.regions[1][3], w.regions[2][0]
				overwrite := func(times int) {
					for range times {
						w.set(rest, 1, newSession())
						w.set(third, 3, w.set(third, 0, newSession()))
						w.runFor(100 * ms)
					}
				}
				shown := func() bool {
					w.set(third, 3, newSession())
					w.runFor(3 * second)
					read := w.get(reader, 3, w.get(reader, 0, newSession()).session)
					w.expect(nil, read)
					return read.got[0] == w.lastWrite()
				}
				w.runFor(second)
				stopAll(down)
				defer startAll(down)
				overwrite(10)
				if !shown() {
					w.failf("the group's failure alone hid a write")
				}
				comeBack := leave(w)
				overwrite(40)
				comeBack()
				if !shown() {
					w.failf("the first region still hides the third's writes")
				}
			})
		})
	}
}
