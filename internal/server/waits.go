package server

import (
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// wpWaits asks for "+WAITED microseconds" before the reply of each later WP.* command
// that waited for its token. A connection that has not asked never gets it.
func (c *conn) wpWaits([][]byte) error {
	c.submit()
	c.await(func() bool {
		c.tellsWaits = c.tellsWaits || c.unfinished() == 0
		return c.tellsWaits
	})
	c.out = resp.AppendOK(c.out)
	return nil
}

// appendWait needs c.mu.
func (c *conn) appendWait(dst []byte, r *request) []byte {
	if !c.tellsWaits || r.TokenWait == 0 {
		return dst
	}
	return append(strconv.AppendInt(append(dst, "+WAITED "...), r.TokenWait.Duration().Microseconds(), 10), "\r\n"...)
}
