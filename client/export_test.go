package client

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/overload/overloadtest"
)

// Suspend leaves the client's clock as a suspension of its machine would: the wall
// clock has gained d on the monotonic one.
func (c *Client) Suspend(d time.Duration) { c.clock.wallLead.Store(c.clock.wallLead.Load() - d) }

// Overload makes the client believe that its calls queue without end.
func (c *Client) Overload() { overloadtest.Shut(&c.gate) }
