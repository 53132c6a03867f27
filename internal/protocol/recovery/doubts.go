package recovery

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Doubts keeps a group that has resumed from answering for a history that it may lack.
//
// By its disks, the group stamped nothing between their last time and its restart.
// A token with a time in that outage got it from another shard, or from a history
// that the disks lack. It is refused unless some group of the region is known to
// have been serving at that time. If neither replica that resumed was running then,
// it also waits for the audit.
type Doubts struct {
	wire.Doubts
	// Ceiling is how far this replica had come when the audit became due.
	Ceiling stamp.Time
	// Passed lists the nodes that were found to hold nothing that the group lacks.
	Passed []topology.NodeID
	// Suspects are those that held more than this replica, when they answered.
	Suspects []Suspect
	AskedAt  stamp.Time
	// Inexact says that a peer's disk may lack times that the group gave out.
	Inexact bool
	// Impugned says that a write depends on a time that the group lacks. Another shard may
	// show it, so the group answers nothing until that is explained or counts as a fork.
	Impugned bool
}

// Auditing reports whether some replica of the shard has yet to be heard from.
func (d *Doubts) Auditing() bool { return d.Restarted != 0 }

// Merge takes on those of another replica.
func (d *Doubts) Merge(more *wire.Doubts) {
	d.Outages = d.Outages.Union(more.Outages...)
	d.Margins = d.Margins.Union(more.Margins...)
	d.Unwitnessed = d.Unwitnessed.Union(more.Unwitnessed...)
	d.Known, d.Restarted = Earliest(d.Known, more.Known), Earliest(d.Restarted, more.Restarted)
	d.Provisional, d.Copied, d.Unasked = d.Provisional || more.Provisional, d.Copied || more.Copied, d.Unasked || more.Unasked
	d.Unproved, d.Absent = d.Unproved || more.Unproved, cmp.Or(more.Absent, d.Absent)
	d.Unheard, d.Forsaken = d.Unheard || more.Unheard, d.Forsaken.Union(more.Forsaken...)
	d.RestoredAt = max(d.RestoredAt, more.RestoredAt)
}

// NoteCopied says that the journal which was replayed is a copy. The replica remembers
// that until an audit, a takeover or a refounding has settled what it may lack.
func (g *Gate) NoteCopied() {
	g.Doubts.Copied, g.Unsaved = true, true
}

// Vouch takes the watermark of a replica whose writes are all held. One from before
// a restart shortens the outage that it lies in. A later one is of the new history.
func (g *Gate) Vouch(t stamp.Time) {
	d := &g.Doubts
	var since stamp.Time
	if t >= d.Restarted && !d.endsDisks(t) {
		since = g.stoppedAgainBefore(t)
		if since == 0 {
			return
		}
	}
	for _, set := range []stamp.Intervals{d.Outages, d.Unwitnessed} {
		i := slices.IndexFunc(set, func(in stamp.Interval) bool { return in.From < t && t < in.To })
		if i < 0 {
			continue
		}
		served := stamp.Interval{From: max(set[i].From, since), To: t}
		d.Outages, d.Unwitnessed = d.Outages.Without(served), d.Unwitnessed.Without(served)
		// A copy, or a watermark past the margins, means that other groups' disks may be old
		// too. They would take this uptime to explain a token that they gave themselves.
		if d.Margins.Has(t) && !d.Copied {
			g.ledger.Uptime.Add(served)
		}
	}
}

// VouchFrom is vouch for a time that a node has just told. One of this region may have it
// from the restart: watermarks begin again at the old ceiling, which leads the disks. For
// a copy that lead may hold lost writes. What the node really served comes with its uptime.
func (g *Gate) VouchFrom(node topology.NodeID, t stamp.Time) {
	d, far := &g.Doubts, node.Region() != g.home
	if far && t < d.Restarted && d.Outages.Has(t) && !d.Margins.Has(t) {
		d.Unasked, g.Unsaved = true, true // the group went on after these disks
	}
	if far && t < d.Restarted && t > g.Audited {
		g.Audited, g.Unsaved = t, true
	}
	if !d.Copied || far {
		g.Vouch(t)
	}
}

// stoppedAgainBefore returns where the disks ended, if t lies between that and a further
// restart during the audit, and otherwise zero.
func (g *Gate) stoppedAgainBefore(t stamp.Time) stamp.Time {
	all := g.ledger.Restarts.Restarts
	for _, in := range g.Doubts.Unwitnessed {
		if in.From < t && t < in.To && all.After(in.From) == all.After(t) {
			return in.From
		}
	}
	return 0
}

// endsDisks reports whether t is no further into an outage than watermarks lead the disks.
// A clock that starts again errs early, and may date a quick restart before such a time.
func (d *Doubts) endsDisks(t stamp.Time) bool {
	return d.Auditing() && slices.ContainsFunc(d.Outages, func(in stamp.Interval) bool { return in.From < t && t <= in.From+nodeview.HorizonStep })
}

// Suspect is a replica that held more of the logs than this one did. That is no
// proof, until a peer has reported since: any two replicas hold every committed write.
type Suspect struct {
	Node      topology.NodeID
	Held      wire.Positions
	Watermark stamp.Time
	// Fresh is what echoed must reach.
	Fresh uint64
}

// EndAudit drops the doubts that the audit was to settle.
func (g *Gate) EndAudit() {
	d := &g.Doubts
	g.Doubts, g.Unsaved = Doubts{Doubts: wire.Doubts{Outages: d.Outages, Forsaken: d.Forsaken, Unasked: d.Unasked, RestoredAt: d.RestoredAt}}, true
}

// GiveUpAbsent notes that the absent node has lost its place, and so will never be audited.
func (g *Gate) GiveUpAbsent() {
	g.Doubts.Absent, g.Doubts.Unheard, g.Unsaved = 0, true, true
}

// Pass notes that a node holds nothing that the group lacks.
func (g *Gate) Pass(node topology.NodeID, watermark stamp.Time) {
	g.Doubts.Passed = append(g.Doubts.Passed, node)
	if node == g.Doubts.Absent {
		g.Doubts.Absent, g.Unsaved = 0, true
	}
	g.VouchFrom(node, watermark)
}

// MayWithdrawLoss reports whether a node's watermark for the epoch before shows, or may
// yet show, that what passed for a loss of power was a backup.
func (g *Gate) MayWithdrawLoss(node topology.NodeID, watermark stamp.Time) bool {
	d := &g.Doubts
	return d.Provisional && (!g.HeardRestartsOf(node) || g.RestartedAfter(d.Known, d.Ceiling, watermark))
}

// HeardRestartsOf reports whether a node's region has told of its restarts.
func (g *Gate) HeardRestartsOf(node topology.NodeID) bool {
	return g.ledger.Restarts.Heard&(1<<node.Region()) != 0
}

// RestartedAfter reports whether a watermark shows that the group, whose disks end at
// reached, went on past a restart and past their ceiling. A loss of power leaves no such
// disks, since a restart is synced at once.
func (g *Gate) RestartedAfter(reached, ceiling, watermark stamp.Time) bool {
	all := g.ledger.Restarts.Restarts
	i := all.After(reached)
	return watermark > ceiling && i < len(all) && all[i].Name < watermark && all[i].Name != g.Doubts.Restarted
}

// Earliest is min, where zero means none.
func Earliest[T cmp.Ordered](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// AddDoubts takes on doubts, and begins the audit again if they call for one. The replica has
// come as far as ceiling.
func (g *Gate) AddDoubts(more *wire.Doubts, ceiling stamp.Time) {
	d := &g.Doubts
	copied := d.Copied
	if more.Restarted != 0 {
		copied = copied || more.Copied // otherwise the group has not started from it
		if !d.Auditing() {
			d.Ceiling = ceiling
		}
		d.Passed, d.Suspects, d.AskedAt = nil, nil, 0
	}
	d.Merge(more)
	if d.Absent == g.view.Self {
		d.Absent = 0
	}
	d.Copied, g.Unsaved = copied, true
}

// ReviewDoubts works out which times to refuse, now that more may be known. Peers are the
// indexes of the group's other replicas.
func (g *Gate) ReviewDoubts(shard keyspace.Shard, peers [2]int) {
	d := &g.Doubts
	if len(d.Unwitnessed)+len(d.Forsaken) == 0 && !d.Outages.Meets(g.ledger.Uptime.Intervals) && slices.Equal(d.Outages, g.Refused(g.home)) {
		return
	}
	d.Outages = d.Outages.Without(g.ledger.Uptime.Intervals...)
	g.RefuseTimes(g.home, d.Outages.Union(g.awaitingAudit(shard, peers)...).Union(d.Forsaken...))
}

// awaitingAudit returns the times that no other group's uptime explains before the audit
// has ended. A session that was at work when the region stopped has a time just past the
// end of most groups' disks, and must not wait for a region that may be down for good.
func (g *Gate) awaitingAudit(shard keyspace.Shard, peers [2]int) stamp.Intervals {
	d := &g.Doubts
	group := g.view.Map.Group(g.home, shard)
	for _, j := range peers {
		if d.Copied || d.Unheard || !slices.Contains(d.Passed, group[j].Holder.Node) {
			return d.Unwitnessed
		}
	}
	times := d.Unwitnessed
	for _, in := range d.Unwitnessed {
		times = times.Without(stamp.Interval{From: in.From, To: g.ledger.Restarts.EndOfStop(in.From)})
	}
	return times
}
