package sim

import "testing"

func TestANodeCanBeSparedOnlyWhileItYieldsBesideTwoPeers(t *testing.T) {
	starved(t, tooSlowToKeepUp, asItIs, func(w *world, slow *machine, feed func()) {
		expect := func(when string, spared *machine) {
			for _, m := range []*machine{slow, w.regions[1][2]} {
				if m.node.CanBeSpared() != (m == spared) {
					w.failf("%s, %v can be spared: %t", when, m, m != spared)
				}
			}
		}
		w.runFor(4 * second)
		expect("while starved", slow)
		w.crashFor(w.regions[1][1], 2*second)
		w.runFor(second)
		expect("after a peer's crash", nil)
		feed()
		w.runFor(10 * second)
		expect("once all is well", nil)
	})
}
