package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// The entry server is cut off as it acknowledges the extension, and the first TTL runs out.
// Until the write is finished, only its commit record has the value.
func TestAnUnfinishedExtensionLeavesAHintOrAValueAsItWas(t *testing.T) {
	for name, story := range map[string]struct {
		before gateway.Op
		value  bool
		shown  string
	}{
		"after a write with no revision": {before: gateway.Op{Kind: gateway.Del}},
		"after a higher revision":        {before: gateway.Op{Kind: gateway.Del, Revision: 3}},
		"after a lower revision":         {before: gateway.Op{Kind: gateway.Del, Revision: 1}},
		"a value":                        {before: gateway.Op{Kind: gateway.Del, Revision: 3}, value: true, shown: "12A"},
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{4}, asItIs, func(w *world) {
				w.runFor(second)
				m, entry := w.machines[0], w.outsider()
				before := w.must(m, "hold", story.before)
				set := gateway.Op{Kind: gateway.Set, Value: []byte("12A"), TTL: 100 * ms, Token: before.Token}
				if !story.value {
					set.Revision = 2
				}
				w.must(m, "hold", set)
				extend, mend := w.extension(entry, m.clock()+hour), func() {}
				extend.Done = func(*gateway.Op) { mend = w.cutBetween([]*machine{entry}, w.machines) }
				w.await(entry, extend)
				for i := range 300 {
					for _, load := range []*wire.LoadOptions{nil, {}} {
						read := w.must(m, "hold", gateway.Op{Kind: gateway.Get, ReadsThrough: true, Load: load, Token: extend.Token})
						if got := read.Results[0].Value; string(got) != story.shown {
							w.failf("read-through %d gave %q", i, got)
						}
					}
					if !w.must(m, "hold", gateway.Op{Kind: gateway.Get, Token: extend.Token}).Results[0].Found {
						w.failf("read %d missed", i)
					}
					w.runFor(10 * ms)
				}
				mend()
			})
		})
	}
}
