package server

import (
	"errors"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stock clients send a command again by themselves after TRYAGAIN. A write without a
// client's ID is then a new write, which replaces whatever came in between: the first
// copy may have landed, and ioredis resends even once its caller has given up and moved
// on. So such a write gets TIMEOUT, which they all leave to the caller.

const timeoutPrefix = "TIMEOUT"

var errUnconfirmed = errors.New(timeoutPrefix + " two replicas did not confirm the write in time; it may have taken effect")

// noResend returns the reply to a write without a client's ID that failed with err.
func noResend(err error) error {
	if reason, ok := strings.CutPrefix(err.Error(), gateway.ErrTryAgain.Error()); ok {
		return errors.New(timeoutPrefix + reason)
	}
	return err
}

// plainWriteFailure is noResend for a plain write. The errors that move a client off a
// node that is cut off are resent too. That is harmless while the caller still waits,
// since step gives them only if nothing was written.
func (c *plainSession) plainWriteFailure(err error) error {
	switch {
	case errors.Is(err, errCutOff), errors.Is(err, errDrained):
		return err
	case errors.Is(err, errClusterDown) && c.library != heedsHangUp:
		c.leaving = errClusterDown
		return errMasterDown
	}
	return noResend(err)
}

// writesPlainly reports whether cmd is a write that has no way to give an ID.
func (cmd *command) writesPlainly() bool {
	return cmd != nil && cmd.flags&writes != 0 && !strings.HasPrefix(cmd.name, "wp.")
}

// lacksID reports whether r is a write that would be another if it were sent again.
func (r *request) lacksID() bool {
	const writes uint32 = 1<<gateway.Set | 1<<gateway.Del | 1<<gateway.Atomic | 1<<gateway.Expire | 1<<gateway.Decide
	return writes>>r.Kind&1 != 0 && r.ID == stamp.Version{}
}

// mayStand reports whether r, which has ended, is such a write and may take effect.
func (r *request) mayStand() bool { return r.lacksID() && (r.Err == nil || r.MayHaveWritten()) }

// outlivesRefusal is mayStand for a write that was not itself refused for good.
func (r *request) outlivesRefusal() bool {
	return r.mayStand() && (r.Err == nil || errors.Is(r.Err, gateway.ErrTryAgain))
}

// refusalOf returns the reply to a step, given the first error of its requests. That of one
// of a DEL's keys must not say of the others that nothing was written.
func refusalOf(step []*request, refusal error) error {
	if refusal == nil || errors.Is(refusal, gateway.ErrLost) || !slices.ContainsFunc(step, (*request).outlivesRefusal) {
		return refusal
	}
	reason, _, _ := strings.Cut(refusal.Error(), "; nothing was")
	return errors.New(timeoutPrefix + " some of the keys may have been deleted, but one was refused: " + reason)
}
