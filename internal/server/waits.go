package server

import (
	"strconv"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// waits are those that a connection is told of.
type waits uint8

const (
	farWaits waits = 1 << iota
	tokenWaits
)

// wpWaits asks for "+WAITED microseconds" before the reply of each later WP.* command
// that waited for its token, or with FAR for another region. A connection that has asked
// for both is told of the latter by "+TRAVELLED". One that has not asked gets neither.
func (c *conn) wpWaits(args [][]byte) error {
	told := tokenWaits
	if len(args) == 2 && is(args[1], "FAR") {
		told = farWaits
	} else if len(args) > 1 {
		return errSyntax
	}
	c.submit()
	c.await(func() bool {
		if c.unfinished() == 0 {
			c.tellsWaits |= told
		}
		return c.tellsWaits&told != 0
	})
	c.out = resp.AppendOK(c.out)
	return nil
}

// appendWait needs c.mu.
func (c *pipeline) appendWait(dst []byte, r *request, now time.Duration) []byte {
	if c.tellsWaits&tokenWaits != 0 {
		dst = appendNotice(dst, "+WAITED ", r.TokenWait.Duration())
	}
	switch {
	case !r.Far:
	case c.tellsWaits == farWaits:
		dst = appendNotice(dst, "+WAITED ", now-r.began)
	case c.tellsWaits&farWaits != 0:
		dst = appendNotice(dst, "+TRAVELLED ", now-r.began)
	}
	return dst
}

func appendNotice(dst []byte, word string, waited time.Duration) []byte {
	if waited == 0 {
		return dst
	}
	return append(strconv.AppendInt(append(dst, word...), waited.Microseconds(), 10), "\r\n"...)
}
