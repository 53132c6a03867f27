package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

var errNotListed = errors.New("not listed")

// scanFor lists the region through m, with each step like the Op given, until it meets a key.
func (w *world) scanFor(m *machine, key string, like gateway.Op) error {
	for like.Kind, like.Plain = gateway.Scan, true; ; {
		page := w.await(m, new(like))
		if page.Err != nil || slices.ContainsFunc(page.Results, func(r gateway.Result) bool { return string(r.Value) == key }) {
			return page.Err
		}
		if like.Cursor = page.Cursor; like.Cursor == 0 {
			return errNotListed
		}
	}
}

func TestAnExportThatIsForwardedToAWakingNodeHasEveryEarlierWrite(t *testing.T) {
	apart := func(p *plan) { p.wan[0][1], p.wan[1][0] = 33*ms, 33*ms }
	direct(t, Chaos, []int{4, 3}, apart, func(w *world) {
		entry, paused := w.outsider(), w.machine(w.groups(0)[0][0].Holder.Node)
		for round := range 12 {
			key := fmt.Sprint("fare:", round)
			w.runFor(3 * second)
			paused.pause()
			w.runFor(300 * ms)
			w.must(w.regions[1][1], key, gateway.Op{Kind: gateway.Set, Value: []byte("480")})
			w.runFor(200 * ms)
			start := w.must(entry, "", gateway.Op{Kind: gateway.Sync, Marks: token.Marks{token.Everywhere}}).Token
			w.runFor(1500 * ms)
			paused.resume()
			var err error
			for end := w.now + 20*ms; w.now < end || err != nil; w.runFor(ms / 10) {
				if err = w.scanFor(entry, key, gateway.Op{Token: start}); errors.Is(err, errNotListed) || w.now > end+second {
					w.failf("as %v wakes, a scan for %s ends with: %v", paused, key, err)
				}
			}
		}
	})
}

// Its peers could answer, but may have evicted what it has kept.
func TestAnExportOfANodesOwnReplicasIsNeverForwarded(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		outsider, holder := w.outsider(), w.machine(w.groups(0)[0][0].Holder.Node)
		w.must(holder, "fare", gateway.Op{Kind: gateway.Set, Value: []byte("480")})
		own := gateway.Op{Kind: gateway.Get, Plain: true, OwnReplica: true}
		if scan, get := w.scanFor(outsider, "fare", own), w.do(outsider, "fare", own).Err; !errors.Is(scan, gateway.ErrTryAgain) || !errors.Is(get, gateway.ErrTryAgain) {
			w.failf("a node without the replica answers a scan with %v, and a read with %v", scan, get)
		}
		if err := w.scanFor(holder, "fare", own); err != nil || !w.must(holder, "fare", own).Results[0].Found {
			w.failf("a node with the replica lacks the key: %v", err)
		}
		// Without reports the replica holds the calls, which is when others are hedged.
		forwarded := holder.node.Status().Counters.Forwarded
		mend := w.cutBetween([]*machine{holder}, w.machines)
		scan := w.await(holder, &gateway.Op{Kind: gateway.Scan, Plain: true, OwnReplica: true})
		if more := holder.node.Status().Counters.Forwarded - forwarded; more != 0 || !errors.Is(scan.Err, gateway.ErrTryAgain) {
			w.failf("a scan that its replica held was forwarded %d times, and ended with %v", more, scan.Err)
		}
		mend()
	})
}
