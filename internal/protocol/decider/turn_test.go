package decider

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// story is a group in which only the test moves anything. No two increments may get one reply.
func story(t *testing.T) (a, b, c *member, increment func(*member)) {
	g, told := newGroup(1), map[int64]bool{}
	t.Cleanup(func() {
		for range 3000 {
			g.step()
		}
		if len(told) == 0 {
			t.Error("no call was answered")
		}
	})
	return g.members[0], g.members[1], g.members[2], func(m *member) {
		m.Take(0, g.request("counter", keycmd.Command("INCR"), func(reply keycmd.Reply) {
			if told[reply.Value().Int] {
				t.Errorf("two increments got %d", reply.Value().Int)
			}
			told[reply.Value().Int] = true
		}))
	}
}

// act takes one step, after any wait for a rival.
func (m *member) act() {
	for logged, tries := len(m.log), 0; len(m.log) == logged && tries < 2; tries++ {
		m.group.now += 10 * ms
		m.env.Now, m.env.Mono = m.group.now, m.group.now
		m.Step()
	}
}

// collectFrom has a peer store so much of the own log, and report.
func (m *member) collectFrom(peer *member, through int) {
	peer.take(m, uint64(through))
	for _, from := range m.group.members {
		m.take(from, peer.held[from.index])
	}
	m.take(peer, uint64(len(peer.log)))
	m.collected = uint64(through)
	m.Answer()
}

// rounds takes steps, each of which is collected from one peer.
func (m *member) rounds(n int, peer *member) {
	for range n {
		m.act()
		m.collectFrom(peer, len(m.log))
	}
}

func TestDecisionsWaitForTheResultsBeforeACopiedProposal(t *testing.T) {
	a, b, c, increment := story(t)
	increment(a)
	a.rounds(2, c)
	increment(b)
	b.rounds(1, c)
	a.act()
	c.take(a, uint64(len(a.log)))
	b.admit(c.store[string(ProposalKeys[0])])
	b.rounds(3, c)
	a.collectFrom(c, len(a.log))
}

func TestDecisionsThatWereNotChosenAreProposedAgain(t *testing.T) {
	a, b, c, increment := story(t)
	for _, m := range []*member{a, b} { // neither proposal reaches anybody
		increment(m)
		m.rounds(1, c)
		m.act()
	}
	increment(c)
	c.rounds(1, a)
	c.act()
	c.collectFrom(a, len(c.log)-1)
	a.rounds(3, b)
	b.collectFrom(a, len(b.log))
	b.act()
	b.Answer()
}
