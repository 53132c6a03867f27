package threads

import (
	"sync/atomic"
	"time"
)

// A goroutine that sleeps at a lock takes far longer to wake than most holders keep it.
// Spinning avoids that, and is worth its CPU only while no other thread wants the processor.
const (
	// maxSpin outlasts a tick under load. See journal/decisions/speed/reads-on-every-core.md for shorter ones.
	maxSpin = time.Millisecond
	// Processors are scarce once threads wait for one for a part in scarceShare of the time they run.
	scarceShare = 8
)

var (
	// The governor sets these two. A process without one has several threads, and may spin.
	single, scarce atomic.Bool
	// spun is all the time that has gone to spinning, which the governor does not count as load.
	spun atomic.Int64
)

// Several reports whether the process may be running on several threads, so that
// goroutines can meet at a lock.
func Several() bool { return !single.Load() }

// Spin calls done until it returns true, and reports whether it did. It gives up after a
// short time, and does not begin unless there are processors to spare.
func Spin(done func() bool) bool {
	if single.Load() || scarce.Load() {
		return false
	}
	began := time.Now()
	var took time.Duration
	for took < maxSpin && !done() {
		took = time.Since(began)
	}
	spun.Add(int64(min(took, maxSpin)))
	return took < maxSpin
}

// scarcity judges from the kernel's counts whether threads wait for processors.
type scarcity struct {
	meter WaitMeter
	// These fade by a quarter at each note.
	waited, ran time.Duration
}

func (s *scarcity) note(since waits) (scarce bool) {
	s.waited += since.time - s.waited/4
	s.ran += since.ran - s.ran/4
	return s.waited > s.ran/scarceShare
}
