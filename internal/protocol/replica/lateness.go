package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// lateness is how much later than usual a peer's reports have been read of late. Either machine may be the cause.
//
// Help from that peer would take twice as long. On a starved machine all input is late, and whatever it
// asks for is in its queues already. So it allows for that time before it asks, and asks less as it falls behind.
type lateness struct {
	by stamp.Time
	// oldest is the greatest age of a report since the last tick, which was at tickedAt.
	oldest, tickedAt stamp.Time
	// punctual is for how long this node has run since a report was late.
	punctual stamp.Time
}

// A tick multiplies the lateness by lateGrowth at most, so one pause counts for little. It fades over lateMemory, and
// ends once reports have been punctual for lateEnds, as they soon are after a pause. A crash must then get help at once.
const lateGrowth, lateMemory, lateEnds = 4, 2 * stamp.Second, 250 * ms

func (l *lateness) heardAfter(age stamp.Time) { l.oldest = max(l.oldest, age) }

func (l *lateness) tick(mono, usual stamp.Time) {
	seen := min(l.oldest-usual, max(lateGrowth*l.by, minPatience), staleAfter)
	l.by = max(l.by-l.by*min(mono-l.tickedAt, lateMemory)/lateMemory, seen)
	if l.punctual += min(mono-l.tickedAt, minPatience); seen > 0 {
		l.punctual = 0
	} else if l.punctual >= lateEnds {
		l.by = 0
	}
	l.oldest, l.tickedAt = 0, mono
}

// helpTakes returns how much longer than usual an answer from the quicker of the live peers would take.
// A node that has just been held up has yet to read its links, and allows for that too.
func (s *neighbours) helpTakes() stamp.Time {
	least := stamp.Never
	for _, j := range s.others() {
		if s.expects(j) {
			least = min(least, s.peers[j].lateness.by)
		}
	}
	if least == stamp.Never {
		least = 0
	}
	return 2 * max(least, s.env.Mono-s.env.TickDueAt-nodeview.IdleBeat)
}

// expects reports whether peer j has been heard as lately as its lateness allows.
func (s *neighbours) expects(j int) bool {
	return s.env.TickDueAt-s.peers[j].heard < silence+s.peers[j].lateness.by
}

// noteKeptBack follows how far its peers keep this replica's watermark back, if all that are live are late or starved.
// A starved one may run in bursts, with reports that are fresh whenever they come. So the worst of late counts.
func (s *neighbours) noteKeptBack() {
	late, since := false, s.env.Mono-s.keptBackAt
	for _, j := range s.others() {
		if p := &s.peers[j]; s.expects(j) {
			if late = p.lateness.by > 0 || p.progress.Yields; !late {
				break
			}
		}
	}
	if s.keptBackAt = s.env.Mono; !late || s.Stranded() {
		s.keptBack = 0
		return
	}
	s.keptBack = max(s.keptBack-s.keptBack*min(since, lateMemory)/lateMemory, s.Lag(s.home)-nodeview.IdleBeat)
}

// groupLateness is that of the group's best replica. One that is starved finds all its peers late, which says nothing of them.
func (s *neighbours) groupLateness() stamp.Time {
	late := s.keptBack
	if s.yields() {
		return 0
	}
	for _, j := range s.others() {
		if late > 0 && s.mayFeed(j) {
			late = min(late, s.peers[j].progress.Late)
		}
	}
	return late
}
