package mvcc

import "github.com/waypoint-cache/waypoint/internal/stamp"

// queue is a min-heap of entries, by the time that one region's horizon must
// reach before they can settle. It is written out because container/heap would
// allocate for every replicated write.
type queue []queued

type queued struct {
	due   stamp.Time
	entry *Entry
}

func (q *queue) push(item queued) {
	h := append(*q, item)
	i := len(h) - 1
	for ; i > 0 && h[(i-1)/2].due > item.due; i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i] = item
	*q = h
}

func (q *queue) pop() *Entry {
	h := *q
	first, n := h[0].entry, len(h)-1
	item := h[n]
	h[n] = queued{}
	h = h[:n]
	for i := 0; n > 0; {
		child := 2*i + 1
		if child+1 < n && h[child+1].due < h[child].due {
			child++
		}
		if child >= n || h[child].due >= item.due {
			h[i] = item
			break
		}
		h[i], i = h[child], child
	}
	*q = h
	return first
}
