package server

import (
	"context"
	"errors"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// A command is copied as it runs, and each argument takes far more than its bytes. So large commands
// share a budget, from before they start until they are answered. One that waits holds only its input.

var errLargeCommands = errors.New("BUSY the node has too many large commands in hand; nothing was done")

// dispatchInRoom runs the command that has just been parsed from text.
func (c *conn) dispatchInRoom(text []byte) {
	cost := len(text) + argumentBytes*len(c.args)
	if cost <= largeCommandBytes {
		c.spendSlice(cost)
		c.dispatch(c.args)
		return
	}
	c.runLocalReads()
	c.runHeld()
	// The largest must be possible under any limit.
	if charge := min(int64(cost), c.server.inHandLimit); c.takeCharge(charge, text) {
		c.charge = charge
	} else {
		c.charge = noCharge
	}
	c.dispatch(c.args)
	c.runLocalReads()
	c.runHeld()
	if c.charge > 0 { // no request has taken it over
		c.server.inHand.Release(c.charge)
	}
	c.charge = 0
	c.dropLongArgs()
	c.spendSlice(cost)
}

// dropLongArgs precedes a wait between commands, since no budget counts that list.
func (c *conn) dropLongArgs() {
	if cap(c.args)*argumentBytes > largeCommandBytes {
		c.args = nil
	}
}

// noCharge has dispatch refuse the command.
const noCharge = -1

func (c *conn) takeCharge(charge int64, text []byte) bool {
	if c.server.inHand.TryAcquire(charge) {
		return true
	}
	c.args = nil
	c.lap()
	c.submit() // the connection's earlier commands may have to make the room
	ctx, cancel := context.WithTimeout(context.Background(), claimWait)
	defer cancel()
	err := c.server.inHand.Acquire(ctx, charge)
	// A plain write must not undo what its client wrote elsewhere, having given up.
	waited := c.lap()
	c.order.queued, c.order.sinceCount = c.order.queued+waited, c.order.sinceCount+waited
	c.args, _, _ = resp.ParseCommand(text, nil) // as it was before
	return err == nil
}
