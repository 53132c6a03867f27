package threads

import "time"

// WaitMeter measures how long threads that are ready to run wait for a processor.
// Unlike a timer's lateness, that leaves out the time that an idle processor takes to wake,
// which is long on virtual machines. Only Linux tells it; elsewhere it is zero.
//
// The zero WaitMeter is ready. It is not safe for concurrent use.
type WaitMeter struct{ seen map[int]waits }

// waits is what one thread has spent in the kernel's run queue, over so many turns.
// Ran is its time on a processor.
type waits struct {
	time  time.Duration
	count int64
	ran   time.Duration
}

// Mean returns the calling thread's mean wait since it last called, or since it began.
func (m *WaitMeter) Mean() time.Duration { return m.note(readWaits()) }

func (m *WaitMeter) note(thread int, now waits) time.Duration {
	w := m.since(thread, now)
	return w.time / time.Duration(max(w.count, 1))
}

// since returns what a thread has added to its counts since its last look.
func (m *WaitMeter) since(thread int, now waits) waits {
	if m.seen == nil {
		m.seen = map[int]waits{}
	}
	before := m.seen[thread]
	m.seen[thread] = now
	return waits{max(now.time-before.time, 0), now.count - before.count, max(now.ran-before.ran, 0)}
}
