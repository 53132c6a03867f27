package server

import "time"

// stall is how long a counter has stood still while it had reason to move.
type stall struct {
	count uint64
	since time.Duration
}

func (s *stall) tooLong(pending bool, count uint64) bool {
	s.since += watchEvery
	if !pending || count != s.count {
		s.count, s.since = count, 0
	}
	return s.since >= stallAfter
}

// watch closes connections that hold resources and do nothing. An idle client
// holds none, and may stay.
func (s *Server) watch() {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	var resumed <-chan struct{}
	var stalls <-chan time.Duration
	for attached := s.attached; ; {
		select {
		case <-attached:
			attached, resumed, stalls = nil, s.backend().Resumed(), s.backend().Stalls()
			continue
		case took := <-stalls:
			s.slow.add(slowHead{at: s.uptime(), took: took, name: stoodStill}, nil)
			continue
		case <-resumed:
			s.renewArrivals()
			continue
		case <-ticker.C:
			s.renewArrivals()
		case <-s.abandon:
			return
		}
		s.each(func(c *conn) {
			c.anonymous += watchEvery
			if c.authenticated() {
				c.anonymous = 0
			}
			owed, moved := c.sock.Queued() > 0, uint64(0)
			if owed {
				moved = c.sock.Moved()
			}
			notReading := c.readStall.tooLong(owed, moved)
			notSending := c.sendStall.tooLong(c.unparsed.bytes.Load() > 0 && !owed && !c.working.Load(), c.commands.Load())
			if notReading || notSending || c.anonymous > authWithin {
				go s.cfg.Log.Info("closed a stalled client", "addr", c.addr, "unread_replies", notReading, "unfinished_command", notSending)
				c.sock.Abort()
			}
		})
	}
}
