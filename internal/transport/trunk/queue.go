package trunk

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// A session's stream is a run of batches, each behind a length of four bytes.
	lengthBytes = 4
)

// queue holds the part of a session's stream that is in no chunk yet. It has a lock
// of its own, because the node adds to it while every client waits for the node, and
// a hundred lanes may be in line for the trunk's lock.
type queue struct {
	// bytes is the length of stream. The first released of them may leave.
	bytes, released atomic.Int64

	mu     sync.Mutex // is held to change anything
	stream []byte
	closed bool
}

// add copies a batch, and reports whether that has overflowed the queue and closed it.
func (q *queue) add(batch []byte) (overflowed bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return false
	}
	if len(q.stream) > maxQueuedBytes || len(batch) > maxBatchBytes {
		q.closed = true
		return true
	}
	if need := lengthBytes + len(batch); need > cap(q.stream)-len(q.stream) {
		q.stream = slices.Grow(q.stream, max(need, streamBlockBytes))
	}
	q.stream = append(binary.LittleEndian.AppendUint32(q.stream, uint32(len(batch))), batch...)
	q.bytes.Store(int64(len(q.stream)))
	return false
}

func (q *queue) release() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.released.Store(q.bytes.Load())
}

// ready returns how many bytes take may be asked for.
func (q *queue) ready() int { return int(q.released.Load()) }

func (q *queue) take(size int) (data []byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	data, q.stream = q.stream[:size:size], q.stream[size:]
	q.bytes.Add(-int64(size))
	q.released.Add(-int64(size))
	return data
}

// close drops the stream, and whatever is added later.
func (q *queue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stream, q.closed = nil, true
	q.bytes.Store(0)
	q.released.Store(0)
}
