// Package seqlock lets one writer share memory with readers that take no lock and write nothing.
//
// A reader notes a Counter, copies what that guards, and keeps the copy only if the counter
// has not moved. So a writer never waits, and one that stops anywhere misleads nobody.
package seqlock

import (
	"sync/atomic"
	"unsafe"
)

// Counter is odd during a change.
type Counter uint64

// Begin starts a change. Readers of the counter get nothing until End.
func (c *Counter) Begin() { c.add(1) }

// End finishes it.
func (c *Counter) End() { c.add(1) }

// Bump voids the reads under way. Call it between replacing an address and reusing what was there.
func (c *Counter) Bump() { c.add(2) }

func (c *Counter) add(n Counter) { Store(c, *c+n) }

// Watch is a Counter as a reader first saw it.
type Watch struct {
	counter *Counter
	saw     Counter
}

// Watch starts a read.
func (c *Counter) Watch() Watch { return Watch{c, Load(c)} }

// Holds reports whether all that was read since is of one state, between changes.
func (w Watch) Holds() bool { return w.saw%2 == 0 && Load(w.counter) == w.saw }

// Store writes an aligned word, after all earlier writes and before all later ones. An atomic
// store would do more: on amd64 it waits until every earlier write has left the processor.
func Store[T ~uint64 | ~int64](word *T, value T) {
	orderWrites()
	*word = value
	orderWrites()
}

// Load reads an aligned word, after all earlier reads and before all later ones.
func Load[T ~uint64 | ~int64](word *T) T {
	orderReads()
	return T(atomic.LoadUint64((*uint64)(unsafe.Pointer(word))))
}
