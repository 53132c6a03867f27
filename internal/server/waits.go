package server

import (
	"strconv"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// waits are those that a connection is told of.
type waits uint8

const (
	farWaits waits = iota + 1
	allWaits
)

// wpWaits asks for "+WAITED microseconds" before the reply of each later WP.* command
// that waited for its token or for another region, or with FAR only the latter. A
// connection that has not asked never gets it.
func (c *conn) wpWaits(args [][]byte) error {
	told := allWaits
	if len(args) == 2 && is(args[1], "FAR") {
		told = farWaits
	} else if len(args) > 1 {
		return errSyntax
	}
	c.submit()
	c.await(func() bool {
		if c.unfinished() == 0 {
			c.tellsWaits = max(c.tellsWaits, told)
		}
		return c.tellsWaits >= told
	})
	c.out = resp.AppendOK(c.out)
	return nil
}

// appendWait needs c.mu.
func (c *pipeline) appendWait(dst []byte, r *request, now time.Duration) []byte {
	var waited time.Duration
	switch {
	case r.Far && c.tellsWaits >= farWaits:
		waited = now - r.began
	case c.tellsWaits == allWaits:
		waited = r.TokenWait.Duration()
	}
	if waited == 0 {
		return dst
	}
	return append(strconv.AppendInt(append(dst, "+WAITED "...), waited.Microseconds(), 10), "\r\n"...)
}
