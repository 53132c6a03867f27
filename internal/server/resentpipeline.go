package server

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// go-redis sends a whole pipeline again if its first reply is TRYAGAIN, CLUSTERDOWN or READONLY. So no write behind
// such a reply may run. Nothing marks a pipeline's end, so the connection refuses all that follows. It does
// that with READONLY, on which go-redis takes a new connection. A client that gives no name may be go-redis too,
// but may not heed that. So only its writes are refused, until its input is used up.

var errResent = errors.New("READONLY the first command of a pipeline on this connection was refused, so use a new connection; nothing was written")

var errBehindFirstReply = fmt.Errorf("%w the first command of this pipeline was refused; nothing was written", gateway.ErrTryAgain)

// firstReply is what a connection that may be of go-redis knows of the first reply to its input.
type firstReply uint8

const (
	harmless firstReply = iota
	unanswered
	invitesResend
)

// expectFirstReply precedes each input.
func (c *plainSession) expectFirstReply() {
	if (c.library == heedsReadOnly || c.library == unnamed) && c.first != invitesResend {
		c.first = unanswered
	}
}

// resends reports whether the client will send again what is behind the replies so far.
func (c *pipeline) resends() bool {
	if c.first == unanswered && len(c.out) > 0 {
		c.first = harmless
		for _, prefix := range []string{"-TRYAGAIN ", "-CLUSTERDOWN ", "-READONLY "} {
			if bytes.HasPrefix(c.out, []byte(prefix)) {
				c.first = invitesResend
			}
		}
	}
	return c.first == invitesResend
}
