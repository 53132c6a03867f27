package server

import (
	"errors"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// fail replies with an error.
func (c *pipeline) fail(message string) {
	if message != c.failed.message {
		c.endFailures(&c.failed)
		c.failed.message = message
	}
	c.failed.n++
	c.out = resp.AppendError(c.out, message)
}

func (c *pipeline) appendError(dst []byte, message string) []byte {
	c.countErrors(message, 1)
	return resp.AppendError(dst, message)
}

func (c *pipeline) countErrors(message string, n int) {
	prefix, _, _ := strings.Cut(message, " ")
	if prefix == gateway.ErrTryAgain.Error() || prefix == timeoutPrefix {
		c.refusing.Store(true)
		c.server.vain.noteRefusals(n, c.server.uptime())
	}
	if c.server.Attached() {
		c.server.observer.Refused(strings.TrimSuffix(prefix, ":"), n)
	}
}

// failures is a run of commands that failed alike. A cut brings a flood of those, so their
// reply is worded and counted once.
type failures struct {
	// cause is nil if the reply depends on more than it and far.
	cause   error
	far     bool
	message string
	n       int
}

// appendFailure appends the reply to a request that failed. The run must be ended later.
func (c *pipeline) appendFailure(dst []byte, r *request, run *failures) []byte {
	if r.Far != run.far || r.lacksID() || !errors.Is(r.Err, run.cause) || !errors.Is(run.cause, r.Err) {
		c.endFailures(run)
		*run = failures{far: r.Far, message: c.failure(r).Error()}
		if !r.lacksID() {
			run.cause = r.Err
		}
	}
	run.n++
	return resp.AppendError(dst, run.message)
}

func (c *pipeline) endFailures(run *failures) {
	if run.n > 0 {
		c.countErrors(run.message, run.n)
		*run = failures{}
	}
}
