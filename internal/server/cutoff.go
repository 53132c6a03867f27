package server

import (
	"errors"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// A stock client in cluster mode sends each key to the one node that its map names.
// If that node is cut off, the client must be made to load the map again, and
// TRYAGAIN makes none do so. MOVED would, but it breaks clients in plain mode.

// library is a kind of client, by what makes it load the map again.
type library uint8

const (
	// unnamed gives no name, so it may be any of the others. It is treated as the next is.
	unnamed library = iota
	// mayResendAbandoned is any that is not named below. It may be ioredis, which heeds CLUSTERDOWN,
	// but then resends even a command whose caller has given up. So a write gets MASTERDOWN, which
	// redis-py heeds and ioredis leaves to the caller, and then a hang-up, which ioredis heeds.
	mayResendAbandoned
	// resendsPipelines is redis-py, which heeds a hang-up; see dismissal.go.
	resendsPipelines
	// heedsReadOnly is go-redis.
	heedsReadOnly
	// heedsHangUp is node-redis, once it has failed to connect again for 5 s.
	heedsHangUp
)

const cutOffText = " this node is cut off from its region, so use another; a write may have taken effect"

var (
	errClusterDown = errors.New("CLUSTERDOWN" + cutOffText)
	errMasterDown  = errors.New("MASTERDOWN" + cutOffText)
	errReadOnly    = errors.New("READONLY" + cutOffText)
)

// introduce takes the name that a client library gives itself.
func (c *plainSession) introduce(name string) {
	switch {
	case strings.HasPrefix(name, "go-redis"):
		c.library = heedsReadOnly
	case strings.HasPrefix(name, "redis-py"), strings.HasPrefix(name, "valkey-py"):
		c.library = resendsPipelines
	case strings.HasPrefix(name, "node-redis"):
		c.library = heedsHangUp
		if c.host != nil && c.host.CutOff() {
			c.ending = errClusterDown
		}
	default:
		c.library = mayResendAbandoned
	}
}

// plainFailure acts on the failure of a plain command, and returns its reply.
func (c *plainSession) plainFailure(err error) error {
	if errors.Is(err, gateway.ErrLost) {
		// The session is the connection's, and only a new connection has a new one.
		c.leaving = err
	}
	if !errors.Is(err, gateway.ErrTryAgain) || !c.host.CutOff() {
		return err
	}
	c.refusing.Store(true)
	switch c.library {
	case heedsReadOnly:
		return errReadOnly
	case heedsHangUp:
		c.ending = errClusterDown
	case resendsPipelines:
		c.dismissal.warning = errCutOff
		return errCutOff
	case unnamed, mayResendAbandoned:
	}
	return errClusterDown
}

// watchFailure keeps READONLY from a WATCH. If its last attempt gets that, go-redis's cluster client
// reports success for a transaction that it never began.
func (c *plainSession) watchFailure(err error) error {
	switch {
	case errors.Is(err, errResent):
		c.leaving = errClusterDown
		return errClusterDown
	case errors.Is(err, errReadOnly):
		return errClusterDown
	}
	return err
}

// leaveIfAnswered hangs up on a client that must move or start anew, once it has sent nothing more.
// It would resend whatever was left without a reply.
func (c *plainSession) leaveIfAnswered(unused int) {
	if c.leaving != nil && c.ending == nil && unused == 0 && c.sock.Exhausted() {
		c.ending = c.leaving
	}
}
