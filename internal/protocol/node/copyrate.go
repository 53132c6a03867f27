package node

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// State copies go at Tuning.CopyRate between idle nodes. As their source gets busy they
// slow down, to a share of what it ordinarily sends, so that a restart causes no storm.
// From there they speed up again, for as long as its calls take little longer than before.
// A copy in bulk may go on past CopyRate in that way, up to what the link and the copier's disk take.

// pacing measures the node's load, and sets the rate of copies by it.
type pacing struct {
	// served counts the requests of other nodes.
	served                       uint64
	ops, taken, traffic, sourced meter
	steps                        uint64 // bytes copied either way, at the last tick
	began, stepAt                stamp.Time
	// ordinary is the traffic before copying began. A copier's forwarded reads add
	// to it afterwards, and should not earn it more.
	ordinary int64
	// usualDelay is that of calls before copying began, and earned the rate that has left it about so.
	usualDelay float64
	earned     int64
	// usualSync is the node's SyncWait of when copies last had earned next to nothing. If syncs stay slow
	// once those have yielded, something else is the cause.
	syncs     syncTimes
	usualSync stamp.Time
	progress  copyProgress
}

// meter is the recent rate of a counter, a second.
type meter struct {
	count uint64
	rate  int64
}

func (m *meter) note(count uint64, elapsed, span stamp.Time) {
	// A step is counted just before it is sent, so count may fall back a little.
	added := max(int64(count-m.count), 0)
	m.count += uint64(added)
	m.rate += (added*int64(stamp.Second) - m.rate*int64(min(elapsed, span))) / int64(span)
}

func (n *Node) paceCopies() {
	p, env, c := &n.pacing, &n.env, &n.env.Counters
	elapsed := env.Mono - n.tickedAt
	calls := n.gateway.Counts()
	p.ops.note(calls.Reads+calls.Writes+p.served, elapsed, opsSpan)
	p.taken.note(c.Taken, elapsed, opsSpan)
	p.traffic.note(c.BytesSent-c.SourcedBytes, elapsed, trafficSpan)
	p.sourced.note(c.SourcedBytes, elapsed, earnSpan)
	if steps := c.CopiedBytes + c.SourcedBytes; steps != p.steps {
		p.steps, p.stepAt = steps, env.Mono
	} else if env.Mono-p.stepAt > trafficSpan {
		p.began, p.ordinary = env.Mono, p.traffic.rate
	}
	n.followCopies(elapsed)
	least := p.rate(env.Tuning.CopyRate, env.Mono, n.gateway.Strained())
	full, delay := env.Tuning.CopyRate, max(n.gateway.Delay(), env.Repair.CopiersQueueing(env.Mono-2*yieldSpan))
	sync := n.SyncWait()
	if p.earned < 2*least && sync > 0 {
		p.usualSync += (sync - p.usualSync) * min(elapsed, earnSpan) / earnSpan
	}
	strain := float64(sync) / (syncFactor*float64(p.usualSync) + float64(delaySlack))
	env.Repair.Copies.Rate = min(p.earn(least, full, delay, strain, env.Mono, elapsed), full)
	env.Repair.Earned.Rate = p.earned
}

// earn returns a rate from least up, given the present delay of calls, and that of syncs as a part of what they
// may take. It passes full only as far as copies use it.
//
// The rate moves in proportion to the distance from the limit. So it settles where the mean delay is
// at the limit, however that is scattered, and the noise of a busy machine does not stop a copy.
func (p *pacing) earn(least, full int64, delay stamp.Time, syncs float64, now, elapsed stamp.Time) int64 {
	over := max(float64(delay)/(delayFactor*p.usualDelay+float64(delaySlack)), syncs) - 1
	switch {
	// A node that has only taken copies since its start, as a new region's founder has, must learn its delay too.
	case p.began == now, p.progress.shards > 0 && p.sourced.rate < noSourceRate:
		p.usualDelay += (float64(delay) - p.usualDelay) * float64(min(elapsed, trafficSpan)) / float64(trafficSpan)
		p.earned = 0
	case over > 0:
		p.earned -= int64(float64(p.earned) * min(over, 1) * float64(min(elapsed, yieldSpan)) / float64(yieldSpan))
	case now-p.stepAt < earnSpan && now-p.began > crowdSpan:
		p.earned = max(p.earned, least)
		gain := min(-over/float64(yieldSpan), 1/float64(earnSpan)) * float64(min(elapsed, earnSpan))
		p.earned = min(p.earned+int64(float64(p.earned)*gain), max(full, 2*p.sourced.rate))
	}
	return max(least, p.earned)
}

// rate returns the bytes a second that the node can spare for copies. One that is
// strained, for want of a processor, is busy however little it is asked.
func (p *pacing) rate(full int64, now stamp.Time, strained bool) int64 {
	slowest := max(p.ordinary*sharePercent/100, full/slowestDivisor) << min((now-p.began)/hurryAfter, 8)
	idle := max(busyOps-p.ops.rate, 0)
	if strained {
		idle = 0
	}
	return min(max(full*idle/busyOps*idle/busyOps*idle/busyOps, slowest), full)
}
