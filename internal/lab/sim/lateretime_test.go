package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// A transaction has read the hold, and is held up until the hold's tombstone is purged.
func TestATransactionsExpiryRevivesNoDeletedKey(t *testing.T) {
	for name, changes := range map[string]int{"with another key": 2, "alone": 1} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{3, 3}, shortGrace, func(w *world) {
				m, hold := w.machines[0], [][]byte{holdKey}
				w.await(m, &gateway.Op{Kind: gateway.Set, Keys: hold, Value: []byte("12A")})
				extend := w.extension(m, w.now+w.offset+100*second)
				extend.Changes = extend.Changes[2-changes:]
				w.await(m, &gateway.Op{Kind: gateway.Del, Plain: true, Keys: hold})
				w.runFor(5 * second)
				w.await(m, extend)
				for range 10 {
					for _, at := range w.machines {
						if read := w.await(at, &gateway.Op{Kind: gateway.Get, Plain: true, Keys: hold}); read.Err != nil || read.Results[0].Found {
							w.failf("%v has the hold %q: %v", at, read.Results[0].Value, read.Err)
						}
					}
					w.runFor(100 * ms)
				}
			})
		})
	}
}
