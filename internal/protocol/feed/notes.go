package feed

import (
	"container/heap"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// cause says why a key is to be read. One key may have several.
type cause uint8

const (
	// byEntry is a write, and byMark an atomic one that may or may not have committed.
	byEntry cause = 1 << iota
	byMark
	// byStore is a change with no entry: a copy's record, an eviction or the end of a crossing.
	byStore
	// byDeadline is the end of a value.
	byDeadline
)

// note says that a key may look different from a view on.
type note struct {
	key   string
	due   mvcc.Due
	cause cause
}

func (n *note) bytes() int { return 128 + len(n.key) }

// notes holds each until a view covers it. A note waits for one region at a time.
type notes struct {
	queues [stamp.MaxRegions]noteQueue
	bytes  int
}

func (ns *notes) add(n *note) {
	ns.bytes += n.bytes()
	heap.Push(&ns.queues[0], n)
}

// take returns a note that the view covers, or nil.
func (ns *notes) take(view *stamp.Vector) *note {
	for r := range ns.queues {
		for q := &ns.queues[r]; len(q.notes) > 0 && q.notes[0].due.View[r] <= view[r]; {
			n, next := heap.Pop(q).(*note), r+1
			for next < len(view) && n.due.View[next] <= view[next] {
				next++
			}
			if next == len(view) {
				ns.bytes -= n.bytes()
				return n
			}
			ns.queues[next].region = next
			heap.Push(&ns.queues[next], n)
		}
	}
	return nil
}

// noteQueue is a heap, by one region's time.
type noteQueue struct {
	region int
	notes  []*note
}

func (q *noteQueue) Len() int { return len(q.notes) }
func (q *noteQueue) Less(i, j int) bool {
	return q.notes[i].due.View[q.region] < q.notes[j].due.View[q.region]
}
func (q *noteQueue) Swap(i, j int) { q.notes[i], q.notes[j] = q.notes[j], q.notes[i] }
func (q *noteQueue) Push(n any)    { q.notes = append(q.notes, n.(*note)) }

func (q *noteQueue) Pop() any {
	last := len(q.notes) - 1
	n := q.notes[last]
	q.notes[last], q.notes = nil, q.notes[:last]
	return n
}
