package link

import "testing"

func TestALinkWhoseAnswersKeepComingLateIsNotSuspected(t *testing.T) {
	const late = 2 * suspectAfter
	m, p := new(Mesh), new(peer)
	p.conn = &connection{peer: p, answered: true}
	for answers, graced := range []bool{false, false, true, true} {
		if grace := p.grace(m.sweeps()); grace > 0 != graced {
			t.Errorf("after %d late answers the grace is %v", answers, grace.span())
		}
		p.conn.sent(sweeps(m.now.Add(1)), true)
		m.now.Add(int64(late))
		if graced && m.suspects(p, m.sweeps()) {
			t.Errorf("after %d late answers it is suspected", answers)
		}
		if _, err := m.receive(p.conn, nil); err != nil {
			t.Fatal(err)
		}
		p.conn.timeAnswer(m.sweeps())
	}
}
