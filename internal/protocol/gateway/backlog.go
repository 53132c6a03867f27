package gateway

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A replica that is handed thousands of writes at once says nothing while it works through
// them, as if it were paused. But the node knows what it has sent. So a write is neither
// hedged nor refused, and no group is called out, before there has been time for that backlog.

const (
	// writeMicros is the most that a busy group takes over one write.
	writeMicros = 100
	// shortBacklog is how many writes take no longer than a hedge waits in any case.
	shortBacklog = 32
	// maxBusySilence bounds that time, since calls pile up meanwhile if the group is out.
	maxBusySilence = 250 * ms
	// crowdBehindBacklog is how many may pile up before new ones are refused in any case.
	crowdBehindBacklog = 6 * crowdInVain
	// maxWriteQueueing is how long after it came a write may still be given time for queues.
	maxWriteQueueing = 3 * maxQueueing
)

// backlog is the writes that a node has been sent and has not answered. It answers about in
// order, so an answer stands for all before it, and one that is lost leaves no debt.
type backlog struct {
	sent, answered uint32
	// movedAt is when it last answered one, or was sent one while it had none.
	movedAt stamp.Time
}

// endsAt returns when the node should have answered them all.
func (b *backlog) endsAt() stamp.Time {
	return b.movedAt + min(stamp.Time(max(int64(b.sent-b.answered)-shortBacklog, 0))*writeMicros, maxBusySilence)
}

// add returns a new write's place, and when the node should have answered it.
func (b *backlog) add(now stamp.Time) (number uint32, till stamp.Time) {
	if b.sent == b.answered {
		b.movedAt = now
	}
	b.sent++
	return b.sent, b.endsAt()
}

func (b *backlog) answer(number uint32, now stamp.Time) {
	b.answered, b.movedAt = b.sent-min(b.sent-b.answered, b.sent-number), now
}

// noteSent takes a part that is about to go to a replica.
func (g *Gateway) noteSent(op *Op, p *part, to *peer) {
	if op.request.Verb == wire.Write {
		p.number, p.queuedTill = to.backlog.add(g.env.Mono)
	}
}

// busyTill returns when a part's group should be through its backlogs. Its replicas copy each other's
// writes, and take a whole batch before they answer the first of it. One that has lost
// its links is not merely busy.
func (g *Gateway) busyTill(p part) (till stamp.Time) {
	if !g.hasQuorum(p, func(*peer) bool { return true }) {
		return 0
	}
	for _, to := range g.routes[p.shard] {
		if to.up || to == g.self {
			till = max(till, to.backlog.endsAt())
		}
	}
	return till
}

// allowForBacklog gives a write that has used half its time more, for its group's backlogs.
func (g *Gateway) allowForBacklog(op *Op, p *part) {
	if p.queuedTill == 0 || op.deadline-g.env.Mono > g.writeWait(op)/2 {
		return
	}
	if till := g.busyTill(*p); till > g.env.Mono {
		op.deadline = max(op.deadline, min(till, op.since+maxWriteQueueing)+g.writeWait(op))
	}
}

// noteAnswer takes a reply from the node that a part was last sent to.
func (g *Gateway) noteAnswer(p *part) {
	if p.queuedTill != 0 {
		p.to.backlog.answer(p.number, g.env.Mono)
	}
}
