package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/runtime/upgrade"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// rowWrites are those that make no value. Each key has a prefix of its own, within an application's.
var rowWrites = map[string]gateway.Op{
	"%s-loaded:1":                 {Kind: gateway.Fill, Value: []byte("480")},
	"%s-expired:1":                {Kind: gateway.Fill, Value: []byte("480"), TTL: 500 * ms},
	"%s-hinted:1":                 {Kind: gateway.Set, Value: []byte("480"), Revision: 2},
	"%s-deleted:1":                {Kind: gateway.Del},
	keyspace.GroupPrefix + "%s:1": {Kind: gateway.Del},
}

func (w *world) writeRows(app string, after token.Token) {
	for i, format := range slices.Sorted(maps.Keys(rowWrites)) {
		m, key, op := w.regions[0][i%len(w.regions[0])], fmt.Sprintf(format, app), rowWrites[format]
		if op.Token = after; op.Kind == gateway.Fill {
			miss := w.must(m, key, gateway.Op{Token: after, ReadsThrough: true, Load: new(wire.LoadOptions)})
			op.Token, op.Ticket = miss.Token, miss.Results[0].Ticket
		}
		w.must(m, key, op)
	}
}

// expectFallback has a new session read each of an application's rows, at each node.
func (w *world) expectFallback(app string, allowed bool) {
	for _, format := range slices.Sorted(maps.Keys(rowWrites)) {
		for _, m := range w.machines {
			key := fmt.Sprintf(format, app)
			if read := w.must(m, key, gateway.Op{ReadsThrough: true}); read.Token.Values == allowed {
				w.failf("after a read of %s at %v, a fallback is allowed: %v", key, m, !allowed)
			}
		}
	}
}

func (w *world) restartEveryNode(stop func(*machine)) {
	for _, m := range w.machines {
		stop(m)
	}
	startAll(w.machines)
	w.awaitReady()
	w.runFor(2 * second)
}

func killAtOnce(m *machine) { stopAll([]*machine{m}) }

func (w *world) restartFromCheckpoints() {
	for _, m := range w.machines {
		m.checkpoint()
	}
	w.runFor(3 * second)
	w.restartEveryNode(killAtOnce)
}

func TestOnlyRowsThatFollowAValueEndTheirReadersFallback(t *testing.T) {
	for name, then := range map[string]func(*world){
		"at once":                  func(*world) {},
		"with tombstones purged":   func(w *world) { w.runFor(2*w.tuning.Grace + second) },
		"after a replay":           func(w *world) { w.restartEveryNode(killAtOnce) },
		"after a checkpoint":       (*world).restartFromCheckpoints,
		"after a planned restart":  func(w *world) { w.restartEveryNode((*machine).stopAsPlanned) },
		"with every disk replaced": (*world).wipeInTurn,
	} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{6, 3}, twoShards, func(w *world) {
				w.writeRows("shop", w.must(w.machines[0], "fare:1", gateway.Op{Kind: gateway.Set, Value: []byte("399")}).Token)
				w.writeRows("search", token.Token{})
				w.runFor(second)
				then(w)
				w.expectFallback("shop", false)
				w.expectFallback("search", true)
			})
		})
	}
}

func (w *world) wipeInTurn() {
	for _, m := range w.machines {
		killAtOnce(m)
		m.disk = disk{}
		m.start()
		w.awaitReady()
		w.runFor(second)
	}
}

func TestASyncOrAScanEndsTheFallbackOnceTheClusterHasHadAValue(t *testing.T) {
	direct(t, Chaos, []int{6}, twoShards, func(w *world) {
		expect := func(allowed bool) {
			for _, m := range w.machines {
				mark, _ := m.node.Mark()
				for _, op := range []gateway.Op{{Kind: gateway.Sync, Marks: token.Marks{mark}}, {Kind: gateway.Pin, Marks: token.Marks{mark}}, {Kind: gateway.Scan, Plain: true}} {
					if w.must(m, "", op).Token.Values == allowed {
						w.failf("after a call of kind %d at %v, a fallback is allowed: %v", op.Kind, m, !allowed)
					}
				}
			}
		}
		w.writeRows("search", token.Token{})
		expect(true)
		w.must(w.machines[0], "fare:1", gateway.Op{Kind: gateway.Set, Value: []byte("399")})
		expect(false)
	})
}

// stopAsReleased leaves a journal that named no mixed prefix, and upgrades it.
func (m *machine) stopAsReleased() {
	killAtOnce(m)
	var reader wire.Reader
	converter := upgrade.NewBatches(m.view)
	for i, batch := range m.disk.batches {
		var kept []byte
		for len(batch) > 0 {
			_, frame, rest, err := reader.Next(batch)
			if err != nil {
				m.w.failf("%v", err)
			}
			switch frame := frame.(type) {
			case *wire.Logged:
				converter.MendEntries(frame.Run.Decoded())
			case *wire.State:
				converter.MendState(frame)
			}
			kept = append(kept, converter.End()...)
			if _, mixed := frame.(*wire.Mixed); !mixed {
				kept = append(kept, batch[:len(batch)-len(rest)]...)
			}
			batch = rest
		}
		m.disk.batches[i] = kept
	}
}

func TestAnUpgradedClusterKeepsTheFallbackOnlyIfItHeldNoValue(t *testing.T) {
	for name, first := range map[string]gateway.Op{"a value": {Kind: gateway.Set, Value: []byte("399")}, "only rows": {Kind: gateway.Del}} {
		t.Run(name, func(t *testing.T) {
			direct(t, Chaos, []int{6, 3}, twoShards, func(w *world) {
				m := w.machines[0]
				w.writeRows("shop", w.must(m, "fare:1", first).Token)
				w.runFor(second)
				for _, key := range []string{"shop-loaded:1", "shop-hinted:1"} {
					w.must(m, key, gateway.Op{Kind: gateway.Expire, Plain: true, TTL: 100 * second})
				}
				w.must(m, "", gateway.Op{Kind: gateway.Atomic, Changes: []gateway.Change{{Key: []byte("a"), Delete: true}, {Key: []byte("b"), Delete: true}}})
				w.runFor(second)
				w.restartEveryNode((*machine).stopAsReleased)
				w.expectFallback("shop", first.Kind == gateway.Del)
				w.must(m, "fare:1", gateway.Op{Kind: gateway.Del, Plain: true})
				w.runFor(second)
				w.restartFromCheckpoints()
				w.expectFallback("shop", first.Kind == gateway.Del)
			})
		})
	}
}
