package recovery

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAClearancePassesOnlyWhatTheGateWould(t *testing.T) {
	const end = 12
	dice := rand.New(rand.NewPCG(1, 2))
	upTo := func(n stamp.Time) stamp.Time { return stamp.Time(dice.Int64N(int64(n) + 1)) }
	times := func() stamp.Vector { return stamp.Vector{upTo(end), upTo(end)} }
	outages := func() (all stamp.Intervals) {
		for range dice.IntN(3) {
			from := upTo(end - 3)
			all = all.Union(stamp.Interval{From: from, To: from + 1 + upTo(1)})
		}
		return all
	}
	passed := 0
	for range 20_000 {
		view := &nodeview.View{Retired: uint8(dice.IntN(2)) << 1, Map: new(topology.Map)}
		g := newGate(view)
		*g.horizon, g.Doubts.Impugned, g.Doubts.Provisional = times(), dice.IntN(20) == 0, dice.IntN(4) == 0
		g.ledger.Uptime.Intervals = outages()
		if dice.IntN(2) == 0 {
			g.regions = 0b11
		}
		for r := range stamp.Region(2) {
			g.RefuseTimes(r, outages())
			if at := upTo(end - 1); dice.IntN(3) == 0 {
				g.NoteLoss(r, wire.Loss{At: at, Recovered: upTo(at), Hides: upTo(1) * at})
			}
		}
		var c Clearance
		g.Brief(&c)
		late := stamp.Vector{end, end}
		if fresh := (wire.Request{Verb: wire.Snapshot, Era: view.Era, Cut: late, Read: wire.ReadArgs{TokenCut: late}}); c.Passes(view, &fresh) == g.Doubts.Impugned {
			t.Fatalf("%+v misjudges a new session", c)
		}
		if at, sure := upTo(end), (stamp.Intervals{g.Undoubted()}); sure.Has(at) && g.MayBeRefused(at) {
			t.Fatalf("%d may be refused, though %v are undoubted", at, sure)
		}
		shared := wire.Request{Verb: wire.Read, Era: upTo(end), Cut: times(), Visited: uint8(dice.IntN(4)), Read: wire.ReadArgs{Shared: true, TokenCut: times()}}
		if rider := times(); c.Passes(view, &shared) && shared.Cut.Covers(&rider) && rider.Covers(&shared.Read.TokenCut) && !slices.Contains(shared.Read.TokenCut[:2], 0) {
			if verdict := g.Check(&wire.Request{Verb: wire.Read, Era: shared.Era, Cut: rider, Visited: shared.Visited}); verdict != Serve {
				t.Fatalf("%+v passes %+v, though a token of %v gets the verdict %d", c, shared, rider, verdict)
			}
		}
		for _, verb := range []wire.Verb{wire.Read, wire.Snapshot} {
			req := wire.Request{Verb: verb, Era: upTo(end), Cut: times(), Before: times(), Visited: uint8(dice.IntN(4)), Read: wire.ReadArgs{TokenCut: times()}}
			if !c.Passes(view, &req) {
				continue
			}
			passed++
			until := late
			if verb == wire.Snapshot {
				g.LimitSnapshot(&req.Cut, &until)
			}
			if verdict := g.Check(&req); verdict != Serve || until != late {
				t.Fatalf("%+v passes %+v, whose verdict is %d until %v", c, req, verdict, until)
			}
		}
	}
	if passed < 1000 {
		t.Errorf("only %d reads passed", passed)
	}
}
