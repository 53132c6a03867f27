package link

import (
	"crypto/tls"
	"math/rand/v2"
	"time"
	"weak"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// verifyEvery is how long a connection may outlast the key that its peer showed. Each is
// checked at a moment of its own, so that a rotation does not break all of a node's links at once.
const verifyEvery = 10 * time.Second

// followKeys closes a secured connection once its peer would no longer pass a handshake.
// It reports whether that is so already, as it may be of one that has moved to a new socket.
func (p *Port) followKeys(c *socket.Conn) error {
	state := c.Conn.(*tls.Conn).ConnectionState()
	verify := func() error {
		if check := p.cfg.TLS().VerifyConnection; check != nil {
			return check(state)
		}
		return nil
	}
	if err := verify(); err != nil {
		return err
	}
	open := weak.Make(c) // its users close it in many ways
	var recheck func()
	recheck = func() {
		switch c := open.Value(); {
		case c == nil || c.Aborted():
		case verify() != nil:
			c.Abort()
		default:
			time.AfterFunc(p.verifyEvery, recheck)
		}
	}
	time.AfterFunc(rand.N(p.verifyEvery), recheck)
	return nil
}
