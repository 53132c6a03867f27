package client

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/overload/overloadtest"
)

// Suspend leaves the client's clock as a suspension of its machine would: the wall
// clock has gained d on the monotonic one.
func (c *Client) Suspend(d time.Duration) { c.clock.wallLead.Store(c.clock.wallLead.Load() - d) }

// Overload makes the client believe that its calls queue without end.
func (c *Client) Overload() { overloadtest.Shut(&c.gate) }

// NoteCalls tells the client of calls that it has not made.
func (c *Client) NoteCalls(calls overload.Calls) { c.gate.Note(c.clock.now(), calls) }

// UsesSpare reports whether a spare connection to some server has just answered.
func (c *Client) UsesSpare() bool {
	for _, s := range c.routes.Load().any.servers {
		if spare := s.lanes[spareLane].conn.Load(); spare != nil && spare.greeted.Load() && c.clock.now()-spare.heard.Load() < 5*time.Millisecond {
			return true
		}
	}
	return false
}

// ReaderIsAside reports whether the next lone call to the first server would read its own reply.
func (c *Client) ReaderIsAside() bool {
	conn := c.routes.Load().servers[0].lanes[mainLane].conn.Load()
	conn.mu.Lock()
	defer conn.mu.Unlock()
	return conn.reader == readerAside
}
