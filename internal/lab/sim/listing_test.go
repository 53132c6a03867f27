package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

func TestAListingWaitsForOnlyOneReportOfItsPeers(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.shards = 4 }, func(w *world) {
		w.runFor(second)
		m := w.machines[0]
		page := w.must(m, "", gateway.Op{Kind: gateway.Scan, Plain: true, Listing: 1})
		w.runFor(10 * ms)
		mend := w.cutBetween([]*machine{m}, w.machines)
		for page.Cursor != 0 {
			page = w.must(m, "", gateway.Op{Kind: gateway.Scan, Plain: true, Listing: 1, Cursor: page.Cursor})
		}
		mend()
	})
}

func TestEachListingShowsTheWritesFromBeforeItBegan(t *testing.T) {
	direct(t, Chaos, []int{3}, func(p *plan) { p.shards = 4 }, func(w *world) {
		lister, writer := w.machines[0], w.machines[1]
		for name := range uint64(12) {
			key := fmt.Sprint("fare:", name)
			w.runFor(second)
			mend := w.cutBetween([]*machine{lister}, w.machines)
			w.must(writer, key, gateway.Op{Kind: gateway.Set, Value: []byte("480")})
			mend()
			if err := w.scanFor(lister, key, gateway.Op{Listing: name + 1}); errors.Is(err, errNotListed) {
				w.failf("%s is not listed", key)
			}
		}
	})
}
