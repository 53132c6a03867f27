package sim

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// strain is a machine's want of processors. Its node is told of it, and its
// flushes then wait for the end of a round.
type strain struct {
	// wait is how long the node waits for a processor, until waitEnds.
	wait, waitEnds stamp.Time
	round          stamp.Time
	// roundsEnded is when the node last stopped keeping rounds, and waitedAt when it last
	// had to wait for a processor.
	roundsEnded, waitedAt stamp.Time
	// starvedAt, unless zero, is when it last got a turn in a hunger.
	starvedAt stamp.Time
}

// noteWaits gives the node many samples at once, so that its heartbeat
// stretches and shrinks several times within a short run.
func (m *machine) noteWaits() {
	w, was := m.w, m.round
	if !w.strained {
		return
	}
	if w.now >= m.waitEnds {
		m.wait, m.waitEnds = pick(w.dice, 0, w.spread(100, 2*ms)), w.now+w.spread(20*ms, second)
	}
	if m.wait > 0 {
		m.waitedAt = w.now
	}
	samples := pick(w.dice, 1, 16, 256)
	for range samples {
		m.round = m.node.NoteWait(m.wait)
	}
	switch {
	case was == 0 && m.round > 0:
		w.count("rounds begun")
		w.logf("%v begins rounds of %v", m, m.round.Duration())
	case was > 0 && m.round == 0:
		m.roundsEnded = w.now
		w.count("rounds ended")
		w.logf("%v ends its rounds", m)
	}
}

func (m *machine) restOfRound() stamp.Time {
	if m.round == 0 {
		return 0
	}
	return m.round - m.mono()%m.round
}

// late reports whether a read that has just ended took too long. A node that is short
// of processors may add time in queues, but no replica may have made the read wait longer.
// Rounds are the node's own verdict, so they count only if it has lately had cause for them.
func (c *call) late(now stamp.Time) bool {
	if c.op.Far {
		return now-c.start > gateway.FarLimit+readWithin+queueWithin
	}
	starved := c.m.starvedAt != 0 && c.m.starvedAt >= c.start-strainLasts
	if !starved && (c.m.round == 0 && c.m.roundsEnded <= c.start || c.m.waitedAt < c.start-strainLasts) {
		return now-c.start > readWithin
	}
	return now-c.start > readWithin+queueWithin || c.op.TokenWait > readWithin
}
