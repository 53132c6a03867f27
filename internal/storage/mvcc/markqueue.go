package mvcc

import (
	binaryheap "container/heap"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// markedKeys has the settled keys with marks, in the order in which they are due to be checked.
// Failed writes can leave very many, for a minute or more, so nothing may go through them all.
type markedKeys struct {
	byName map[string]*markedKey
	queue  markQueue
}

type markedKey struct {
	name  string
	due   stamp.Time
	place int
}

func (m *markedKeys) add(key []byte, due stamp.Time) {
	if m.byName == nil {
		m.byName = map[string]*markedKey{}
	}
	m.remove(key)
	k := &markedKey{name: string(key), due: due}
	m.byName[k.name] = k
	binaryheap.Push(&m.queue, k)
}

func (m *markedKeys) remove(key []byte) {
	if k := m.byName[string(key)]; k != nil {
		delete(m.byName, k.name)
		binaryheap.Remove(&m.queue, k.place)
	}
}

// due calls visit with keys that are due before a time, for as long as it asks for more.
// If that stops it, those go behind the others.
func (m *markedKeys) due(before stamp.Time, visit func(key []byte) (more bool)) {
	var visited []*markedKey
	more := true
	for more && len(m.queue) > 0 && m.queue[0].due < before {
		k := binaryheap.Pop(&m.queue).(*markedKey)
		visited, more = append(visited, k), visit([]byte(k.name))
	}
	for _, k := range visited {
		if !more {
			k.due = before - 1
		}
		binaryheap.Push(&m.queue, k)
	}
}

// markQueue is a heap.Interface.
type markQueue []*markedKey

func (q markQueue) Len() int { return len(q) }

func (q markQueue) Less(i, j int) bool { return q[i].due < q[j].due }

func (q markQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *markQueue) Push(item any) {
	k := item.(*markedKey)
	k.place, *q = len(*q), append(*q, k)
}

func (q *markQueue) Pop() any {
	last := len(*q) - 1
	k := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return k
}
