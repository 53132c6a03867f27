package server

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// The limits that keep one client from harming others. docs/commands.md
// states them.
const (
	// maxTurningAway is how many connections beyond MaxClients are told why.
	maxTurningAway = 64

	// A connection's window is the commands that it may have unfinished. It
	// doubles each time it is filled, and shrinks so that a window of the
	// largest recent reply fits in windowBytes.
	firstWindow = 32
	maxWindow   = 1024
	windowBytes = 32 << 20

	// A connection is not read while it has maxUnreadBytes of replies waiting.
	// That is generous, since some clients read only once a whole pipeline is
	// sent. When all together have used up their budget, it is smallBytes.
	maxUnreadBytes = 64 << 20
	smallBytes     = 64 << 10

	// Unread replies and half-received commands each have a budget of a sixteenth
	// of the memory limit, within these bounds. The largest command must fit.
	minBudgetBytes = resp.MaxCommandBytes
	maxBudgetBytes = 256 << 20

	// maxUnauthenticatedBytes bounds a command that comes before AUTH.
	maxUnauthenticatedBytes = 16 << 10

	// A connection is closed if it takes longer than these to authenticate, or
	// to get on with sending a command or reading its replies.
	authWithin = 10 * time.Second
	stallAfter = 30 * time.Second
	watchEvery = time.Second
)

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
	for attached := s.attached; ; {
		select {
		case <-attached:
			attached, resumed = nil, s.host.Load().Resumed()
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
			notReading := c.readStall.tooLong(c.sock.Queued() > 0, c.sock.Written())
			notSending := c.sendStall.tooLong(c.unparsed.bytes.Load() > 0 && c.sock.Queued() == 0, c.commands.Load())
			if notReading || notSending || c.anonymous > authWithin {
				go s.cfg.Log.Info("closed a stalled client", "addr", c.addr, "unread_replies", notReading, "unfinished_command", notSending)
				c.sock.Abort()
			}
		})
	}
}
