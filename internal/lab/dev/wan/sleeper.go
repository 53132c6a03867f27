package wan

import (
	"net"
	"os"
	"sync"
	"time"
)

// sleeper lets one goroutine at a time wait as it would on a socket: until a
// deadline passes or the connection is closed.
type sleeper struct {
	timer   *time.Timer
	changed chan struct{}

	mu       sync.Mutex // guards the rest
	deadline time.Time
	closed   bool
}

func (s *sleeper) init() {
	s.timer = time.NewTimer(0)
	s.changed = make(chan struct{}, 1)
}

func (s *sleeper) sleepUntil(t time.Time) error {
	for wait := time.Until(t); wait > 0; wait = time.Until(t) {
		s.mu.Lock()
		deadline, closed := s.deadline, s.closed
		s.mu.Unlock()
		if closed {
			return net.ErrClosed
		}
		if !deadline.IsZero() {
			wait = min(wait, time.Until(deadline))
			if wait <= 0 {
				return os.ErrDeadlineExceeded
			}
		}
		s.timer.Reset(wait)
		select {
		case <-s.timer.C:
		case <-s.changed:
		}
	}
	return nil
}

func (s *sleeper) setDeadline(t time.Time) { s.change(func() { s.deadline = t }) }

func (s *sleeper) close() { s.change(func() { s.closed = true }) }

func (s *sleeper) change(edit func()) {
	s.mu.Lock()
	edit()
	s.mu.Unlock()
	select {
	case s.changed <- struct{}{}:
	default:
	}
}
