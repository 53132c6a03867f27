package sim

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

type event struct {
	at  stamp.Time
	seq uint64
	do  func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.seq < o.seq }

// queue is a binary heap of events, in order of time and then of arrival. It is
// the simulator's inner loop, where container/heap would allocate for each one.
type queue struct {
	events []event
	seq    uint64
}

func (q *queue) push(at stamp.Time, do func()) {
	q.seq++
	e := event{at, q.seq, do}
	q.events = append(q.events, e)
	i := len(q.events) - 1
	for ; i > 0 && e.before(&q.events[(i-1)/2]); i = (i - 1) / 2 {
		q.events[i] = q.events[(i-1)/2]
	}
	q.events[i] = e
}

func (q *queue) pop() event {
	n := len(q.events) - 1
	first, last := q.events[0], q.events[n]
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && q.events[child+1].before(&q.events[child]) {
			child++
		}
		if !q.events[child].before(&last) {
			break
		}
		q.events[i], i = q.events[child], child
	}
	q.events[i] = last
	q.events = q.events[:n]
	return first
}
