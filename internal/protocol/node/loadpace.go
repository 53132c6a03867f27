package node

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// A bulk load takes all the processors that it is given, at every replica of every region. So it goes
// only as fast as leaves calls about as quick as they were, here and at the neighbours. Only nodes whose clients
// read count, so a load that has the cluster to itself is not slowed at all.
// See journal/decisions/speed/a-bulk-load-gives-way.md.

// loadPace is the speed of the node's bulk loads together.
type loadPace struct {
	// reads is the gateway's count as of readAt, when it had last risen by fewReads.
	reads  uint64
	readAt stamp.Time
	// written counts the loads' writes. They last asked at askedAt, and have paid by dueAt.
	written        uint64
	writes         meter
	askedAt, dueAt stamp.Time
	// rate is in writes a second, or zero for no limit. It was set at pacedAt.
	rate    int64
	pacedAt stamp.Time
	// harmless is the rate that has lately left calls quick. Loads keep that much, since
	// a service that writes steadily is not the cause of a new delay, and cannot wait.
	harmless float64
	// usual is the delay of calls while loads were absent or at their slowest, which was for learnt in all.
	usual  float64
	learnt stamp.Time
}

// LoadRest takes so many writes of a bulk load, and returns how long it must wait before it makes more.
func (n *Node) LoadRest(writes int) stamp.Time { return n.loads.rest(writes, n.env.Mono) }

func (p *loadPace) rest(writes int, now stamp.Time) stamp.Time {
	p.written, p.askedAt = p.written+uint64(writes), now
	if p.rate == 0 {
		return 0
	}
	p.dueAt = min(max(p.dueAt, now-mostLoadRest)+stamp.Time(writes)*stamp.Second/stamp.Time(p.rate), now+mostLoadRest)
	return max(p.dueAt-now, 0)
}

// readersDelay is the gateway's Delay, or zero if the node's clients hardly read.
func (n *core) readersDelay() stamp.Time {
	if n.env.Mono-n.loads.readAt > opsSpan {
		return 0
	}
	return max(n.gateway.Delay(), 1)
}

func (n *Node) paceLoads() {
	p := &n.loads
	if n.env.Mono-p.pacedAt < loadPaceEvery {
		return
	}
	if reads := n.gateway.Counts().Reads; reads-p.reads >= fewReads {
		p.reads, p.readAt = reads, n.env.Mono
	}
	sum := n.readersDelay()
	count := min(sum, 1)
	for _, other := range n.neighbours {
		if other.up {
			sum, count = sum+other.readersDelay, count+min(other.readersDelay, 1)
		}
	}
	p.follow(sum/max(count, 1), n.env.Mono)
}

// follow takes the mean delay at the nodes that have readers, or zero if none has.
func (p *loadPace) follow(delay, now stamp.Time) {
	elapsed := min(now-p.pacedAt, loadYieldSpan/2)
	p.writes.note(p.written, now-p.pacedAt, opsSpan)
	p.pacedAt = now
	loading, least := p.askedAt != 0 && now-p.askedAt < opsSpan, max(int64(p.harmless), leastLoadRate)
	if delay != 0 && (!loading || p.rate == least || float64(delay) < p.usual) {
		p.learn(float64(delay), elapsed)
	}
	slow := float64(delay) > delayFactor*p.usual+float64(delaySlack)
	if !loading || delay != 0 && !slow {
		p.harmless += (float64(p.writes.rate) - p.harmless) * float64(elapsed) / float64(usualRises)
	}
	switch {
	case !loading || delay == 0:
		p.rate = 0
	case slow:
		if p.rate == 0 || p.rate > p.writes.rate {
			p.rate = p.writes.rate
		}
		p.rate = max(p.rate-p.rate*int64(elapsed)/int64(loadYieldSpan), least)
	default:
		p.rate = min(p.rate+p.rate*int64(elapsed)/int64(loadEarnSpan), 2*p.writes.rate+least)
	}
}

func (p *loadPace) learn(delay float64, elapsed stamp.Time) {
	span := usualRises
	if delay < p.usual {
		span = usualFalls
	}
	p.learnt += elapsed
	p.usual += (delay - p.usual) * float64(elapsed) / float64(min(p.learnt, span))
}
