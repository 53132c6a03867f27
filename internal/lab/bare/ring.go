//go:build linux

package main

import (
	"sync/atomic"
	"unsafe"
)

// ring carries runs of messages from one process to another.
type ring struct {
	head, tail *atomic.Uint64
	data       []byte
}

func newRing(memory []byte) *ring {
	return &ring{(*atomic.Uint64)(unsafe.Pointer(&memory[0])), (*atomic.Uint64)(unsafe.Pointer(&memory[64])), memory[128:]}
}

// put returns the messages that found no room. An empty ring starts again, to stay in the cache.
func (r *ring) put(messages []byte) []byte {
	rest, size := messages, uint64(len(r.data))
	for len(rest) > 0 {
		n := len(rest)
		if n > 128<<10 {
			for n = 0; n < 64<<10; {
				n += lengthOf(rest[n:])
			}
		}
		head, tail, need := r.head.Load(), r.tail.Load(), uint64(n+8)
		at, skip := tail%size, uint64(0)
		if at+need > size || head == tail && at > max(need, 128<<10) {
			skip = size - at
		}
		if tail+skip+need-head > size {
			break
		} else if skip > 0 {
			le.PutUint32(r.data[at:], 0)
			at = 0
		}
		le.PutUint32(r.data[at:], uint32(n))
		copy(r.data[at+4:], rest[:n])
		r.tail.Store(tail + skip + uint64(n) + 4)
		rest = rest[n:]
	}
	return messages[:copy(messages, rest)]
}

func (r *ring) drain(take func([]byte) int) {
	size, head, tail := uint64(len(r.data)), r.head.Load(), r.tail.Load()
	if head == tail {
		return
	}
	for head < tail {
		at := head % size
		if n := uint64(le.Uint32(r.data[at:])); n == 0 {
			head += size - at
		} else {
			take(r.data[at+4:][:n])
			head += n + 4
		}
	}
	r.head.Store(head)
}
