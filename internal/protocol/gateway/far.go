package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A part is far if this region does not hold its shard, or is not the home of what it writes. It goes
// to a replica in such a region, with the same request, and its session counts as having been there. The Op
// stays with this node, so one snapshot can have parts in several regions.

// farCalls is what the node knows of such parts.
type farCalls struct {
	// trip is the smoothed round trip of pings to each region, or zero before the first.
	trip stamp.Vector
	// ops counts those that have had a far part, and light the ones that take little memory.
	ops, light int
	answers    []farAnswer
}

// farCharge is an Op's part of those counts, and what takes it to another region if its shards do not.
type farCharge struct {
	counted, light bool
	homing
	polledFor
}

// farRoute has the regions that a far part may go to, best first.
type farRoute struct {
	regions [2]stamp.Region
	count   uint8
}

var (
	errFarBusy   = fmt.Errorf("%w the node has too many calls to other regions in hand; nothing was done", ErrBusy)
	errAbandoned = errors.New(`ERR every region of this key's scope has been retired; see "waypoint scope list"`)
)

func (p *part) isFar() bool { return p.far.count > 0 }

// checkFar refuses at once an Op that would wait in vain for the regions of a set, or that
// would take the slots of this region's own calls.
func (g *Gateway) checkFar(op *Op, set topology.RegionSet) error {
	route := g.routeTo(set, op)
	switch {
	case route.count == 0 && g.env.Map.Abandoned(set):
		return errAbandoned
	case route.count == 0:
		return fmt.Errorf("%w the key is kept in a region that this server has yet to hear of; nothing was done", ErrTryAgain)
	case g.env.Map.Regions[route.regions[0]].Closed:
		return fmt.Errorf("%w the key is kept in region %s, which is being retired; nothing was done", ErrTryAgain, g.regionName(route.regions[0]))
	case g.far.ops >= maxInFlight/4:
		return errFarBusy
	case !slices.ContainsFunc(route.regions[:route.count], func(r stamp.Region) bool { return g.listen(r) != nodeview.Unheard }):
		return fmt.Errorf("%w the key is kept in region %s, which this region does not hear from; nothing was done", ErrTryAgain, g.regionName(route.regions[0]))
	}
	return nil
}

// routeTo prefers the regions whose writes are freshest here: the nearest that are not
// cut off. Calls that do without a token rely on meeting in one region, so every node
// gives them the set's first, even while it is closed: the next is known to have its
// writes only once it is retired.
func (g *Gateway) routeTo(set topology.RegionSet, op *Op) (route farRoute) {
	var all [stamp.MaxRegions]stamp.Region
	live := slices.AppendSeq(all[:0], g.env.Map.LiveIn(set))
	rank := func(r stamp.Region) stamp.Time {
		if g.env.Map.Regions[r].Closed {
			return stamp.Never
		}
		if len(live) > 1 && g.aloneHas(r, op.request.Cut[r]) {
			return -stamp.Never
		}
		return -g.env.Cut[r]
	}
	if op.Plain || op.is(forWrites) || op.lacksID() || op.Kind == Decide && op.afterPlainWrites() {
		live = live[:min(len(live), 1)]
	}
	slices.SortStableFunc(live, func(a, b stamp.Region) int { return cmp.Compare(rank(a), rank(b)) })
	route.count = uint8(copy(route.regions[:], live))
	return route
}

// aloneHas reports whether only region r of its scope can serve its own time t. This region then
// hears it, and has long held its floor back for the scope's others, which do not.
func (g *Gateway) aloneHas(r stamp.Region, t stamp.Time) bool {
	floor := g.env.Floor()[r]
	return t > floor && g.env.Cut[r] > floor+nodeview.MaxHold && g.listen(r) != nodeview.Unheard
}

// routeFar makes a part of a new round far, if it is, and leaves its Op time to link.
func (g *Gateway) routeFar(op *Op, p *part) {
	if op.inHome() && op.decidedIn != g.home && g.env.Map.SetOf(p.shard).Has(op.decidedIn) {
		p.far = farRoute{regions: [2]stamp.Region{op.decidedIn}, count: 1}
	} else if set := g.env.Map.SetOf(p.shard); !set.Has(g.home) {
		p.far = g.routeTo(set, op)
	}
	if !p.isFar() {
		return
	}
	if !op.far.counted {
		op.Far, op.far.counted, op.far.light = true, true, op.transferBytes() <= lightBytes
		g.countFar(op, 1)
	}
	if to, _ := g.chooseFar(op, p); to == nil {
		g.allowFar(op, tripsToLink*g.farTrip(p.far.regions[0]))
	}
}

func (g *Gateway) countFar(op *Op, change int) {
	g.far.ops += change
	if op.far.light {
		g.far.light += change
	}
}

// allowFar gives an Op its usual time, after some for the way.
func (g *Gateway) allowFar(op *Op, way stamp.Time) {
	wait := nodeview.ReadWait + op.transferTime()
	if !op.is(reads) {
		wait = g.writeWait(op)
	}
	op.deadline = max(op.deadline, min(g.env.Mono+way+wait, op.since+FarLimit+op.transferTime()))
}

func (g *Gateway) farTrip(r stamp.Region) stamp.Time { return cmp.Or(g.far.trip[r], maxFarTrip) }

// timeFarPing takes an answer's echo of when its ping was sent, which is zero if none was.
func (g *Gateway) timeFarPing(r stamp.Region, sent stamp.Time) {
	if sent != 0 && sent <= g.env.Mono {
		trip := min(g.env.Mono-sent, maxFarTrip)
		g.far.trip[r] = (3*cmp.Or(g.far.trip[r], trip) + trip) / 4
	}
}

// chooseFar is choose for a far part. It begins with this node's counterpart, to which it
// has a link already, or for a lease with the replica that every node would ask.
func (g *Gateway) chooseFar(op *Op, p *part) (best *peer, place int) {
	m := g.env.Map
	first, _, holds := m.Group(g.home, m.ShardIn(topology.Everywhere, p.shard)).Find(g.env.Self)
	switch {
	case op.decides():
		if best, place = g.chooseDecider(op, p); best != nil {
			return best, place
		}
		first = firstDecider(p.shard)
	case op.request.Leases():
		first = int(keyspace.Hash(op.Keys[0]) % topology.Replicas)
	case !holds:
		first = int(g.env.Self / stamp.MaxRegions)
	}
	var ready *peer
	for i := range int(p.far.count) * topology.Replicas {
		id := m.Group(p.far.regions[i/topology.Replicas], p.shard)[(first+i)%topology.Replicas].Holder.Node
		if id == 0 || p.tried&(1<<i) != 0 {
			continue
		}
		to := g.peer(id)
		g.open(to)
		if ready != nil { // a hedge should not have to wait for a connection
			break
		}
		switch {
		case !to.up:
		case !to.silent && g.env.Mono >= to.shunnedUntil:
			ready, best, place = to, to, i
		case best == nil || best.silent && !to.silent:
			best, place = to, i
		}
	}
	return best, place
}

// dispatchFar is dispatch for a far part. Its Op gets the time for each replica of a group.
func (g *Gateway) dispatchFar(op *Op, p *part, req *wire.Request) {
	to, place := g.chooseFar(op, p)
	if to == nil {
		return
	}
	if !p.exhausted && bits.OnesCount8(p.tried) < topology.Replicas {
		g.allowFar(op, g.farTrip(to.id.Region()))
	}
	// Both speak of this region.
	req.Read.Own, req.Write.Homebound = wire.Own{}, false
	req.Write.Decision.Until = g.givesUpAt(op)
	g.ask(to, place, p, req)
}

// overdueFar is overdue for a far part.
func (g *Gateway) overdueFar(op *Op, p *part) bool {
	if p.to != nil {
		trip := g.farTrip(p.to.id.Region())
		age := g.env.Mono - max(p.sentAt, p.heldTill) - op.transferTime()
		if age < trip+trip/8+g.holdLimit(op.timedAsWrite(p))+2*g.flushGap || (op.request.Leases() || op.decides()) && age < trip+leaseAfter {
			return false
		}
		if p.to.heardAt <= p.sentAt+trip {
			g.suspect(p.to)
		}
	}
	if next, _ := g.chooseFar(op, p); next != nil {
		if p.to != nil {
			g.counts.Hedges++
		}
		return true
	}
	p.exhausted = p.exhausted || bits.OnesCount8(p.tried) >= topology.Replicas
	if p.to != nil || g.env.Mono-p.sentAt < askAgainAfter {
		return false
	}
	p.tried = 0 // one that refused may serve by now
	return true
}
