package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Scheduler divides what a node sends into two classes. Calls, reports and streams that
// keep up leave at once. Repair, which is every backlog and every copy, leaves in steps
// from one queue, whose oldest goes first.
//
// Repair has a share, in bytes a second, at each end of a link. The sender keeps to both,
// since most of what a byte costs its receiver is spent before that could put it off.
// See journal/decisions/repair/a-share-for-repair.md.
//
// The zero Scheduler has no limits.
type Scheduler struct {
	// Share is for all of the node's repair, and Copies is the part that copies may take.
	Share, Copies Pacer
	// Earned is what copies in bulk may take beyond those, and beyond what their copiers grant. Its zero Rate is none.
	Earned Pacer
	// Intake and Paused are an operator's cap on the copies that the node itself asks for.
	Intake Pacer
	Paused bool
	// links has what each other node has granted.
	links map[topology.NodeID]*Pacer
	// steps counts those that were taken. Each job notes the number of its last.
	steps uint64
	copyQueue
}

// Pacer is a leaky bucket.
type Pacer struct {
	// Rate is in bytes a second, or zero for no limit.
	Rate int64
	// emptyAt is when all that was sent has been paid for.
	emptyAt stamp.Time
}

func (p *Pacer) ready(now stamp.Time) bool { return p.emptyAt <= now+burst }

func (p *Pacer) spend(now stamp.Time, bytes int64) { p.spendUpTo(now, bytes, maxDebt) }

func (p *Pacer) spendUpTo(now stamp.Time, bytes int64, debt stamp.Time) {
	if p.Rate > 0 {
		p.emptyAt = min(max(p.emptyAt, now)+stamp.Time(bytes*int64(stamp.Second)/p.Rate), now+debt)
	}
}

// Link returns the Pacer for repair to a node, whose Rate is what that has granted.
func (q *Scheduler) Link(to topology.NodeID) *Pacer {
	if q.links[to] == nil {
		if q.links == nil {
			q.links = map[topology.NodeID]*Pacer{}
		}
		q.links[to] = new(Pacer)
	}
	return q.links[to]
}

func (env *Env) hasShare(to topology.NodeID) bool {
	return env.Repair.Share.ready(env.Mono) && env.Repair.Link(to).ready(env.Mono)
}

func (env *Env) spendShare(to topology.NodeID, bytes int64) {
	env.Repair.Share.spend(env.Mono, bytes)
	env.Repair.Link(to).spend(env.Mono, bytes)
}

// stepBytes keeps the steps on a slow link small, so that each shard is heard from often.
func (env *Env) stepBytes(to topology.NodeID, room int) int {
	if rate := env.Repair.Link(to).Rate; rate > 0 {
		return min(room, max(int(rate*int64(burst)/int64(stamp.Second)), minStep))
	}
	return room
}

// CatchUp returns how many of a backlog's entries the node may settle in a tick, or take
// back from disk, if it would otherwise do most. A backlog becomes visible all at once.
func (env *Env) CatchUp(most int) int {
	const entryBytes, least = 512, 64
	if rate := env.Repair.Share.Rate; rate > 0 {
		return min(max(int(rate*int64(env.Tuning.Heartbeat)/int64(stamp.Second)/entryBytes), least), most)
	}
	return most
}

// settleGain returns each replica's part of that, for settling. Together they must leave a tick short.
func (env *Env) settleGain() int {
	return max(env.CatchUp(settleGain*typicalReplicas)/max(env.Replicas, typicalReplicas), minSettle)
}

// roomForRepair is Outbox.Room for a job that last took a step at sentAt.
func (env *Env) roomForRepair(to topology.NodeID, sentAt stamp.Time) int {
	room := env.Out.Room(to)
	if room <= 0 || to.Region() != env.Self.Region() || env.Mono-sentAt > maxYield {
		return room
	}
	return max(min(room-keptRoom, maxUnread-env.Out.Unread(to)), 0)
}

// job is a backlog or a copy.
type job struct {
	// Either the first two are set, or the last.
	replica *Replica
	sub     *subscription
	copy    *heldCopy
}

// nextJob returns the one that has waited longest, of those that may take a step.
func (env *Env) nextJob(replicas []*Replica) (next job) {
	oldest := env.Repair.steps + 1
	for i := range env.Repair.held {
		if h := &env.Repair.held[i]; h.step < oldest && h.due() {
			next, oldest = job{copy: h}, h.step
		}
	}
	for _, s := range replicas {
		for i := range s.streams.subs {
			if sub := &s.streams.subs[i]; sub.backlog && sub.step < oldest && s.streams.due(sub) {
				next, oldest = job{replica: s, sub: sub}, sub.step
			}
		}
	}
	return next
}

// RepairDue reports whether SendRepair has something to do.
func (env *Env) RepairDue(replicas []*Replica) bool { return env.nextJob(replicas) != job{} }

// SendRepair takes the next few steps of the replicas' backlogs and copies.
func (env *Env) SendRepair(replicas []*Replica) {
	for range stepsAtOnce {
		next := env.nextJob(replicas)
		if next == (job{}) {
			return
		}
		env.Repair.steps++
		if next.sub != nil {
			next.sub.step = env.Repair.steps
			next.replica.streams.ship(next.sub, env.Tuning.BacklogStep)
		} else {
			next.copy.step = env.Repair.steps
			next.copy.send()
		}
	}
}
