package client

import "time"

// Suspend leaves the client's clock as a suspension of its machine would: the wall
// clock has gained d on the monotonic one.
func (c *Client) Suspend(d time.Duration) { c.clock.wallLead.Store(c.clock.wallLead.Load() - d) }
