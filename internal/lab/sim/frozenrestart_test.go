package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

func TestAFrozenViewIsReadAtThePeersOfAReplicaThatRestarted(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		start := w.must(m, "fare", gateway.Op{Kind: gateway.Set, Value: []byte("399")}).Token
		view := w.must(m, "", gateway.Op{Kind: gateway.Freeze, Token: start}).Token
		w.must(m, "fare", gateway.Op{Kind: gateway.Del, Plain: true})
		w.crashFor(m, 100*ms)
		w.runFor(3 * second)
		if read := w.readExactly(m, "fare", view); read.Err != nil || !read.Results[0].Found {
			w.failf("%v lacks the value: %v", m, read.Err)
		}
	})
}
