package server

import (
	"errors"

	"github.com/cespare/xxhash/v2"
)

// After CLUSTERDOWN or MASTERDOWN, redis-py's cluster client sends a whole pipeline again, with the writes that
// other nodes have made, or a transaction without its WATCH. So a node that it must leave tells it in two steps.
//
//  1. The rest of the input gets TRYAGAIN, and none of it runs. The client sends those commands again, one at a time.
//  2. An input that is sure to begin a call gets a hang-up. The client then reads the slots, and sends
//     that call again. Such an input repeats a lone command, or begins a transaction.

var (
	errCutOff  = errors.New("TRYAGAIN this node is cut off from its region, so use another; nothing was written")
	errDrained = errors.New("TRYAGAIN this node has been drained, so read the slots again; nothing was written")
)

// dismissal is how far a connection has been told to leave.
type dismissal struct {
	// warning is the reply to the rest of the input, or nil. Earlier is that of the last input, until this one's first command.
	warning, earlier error
	// lone is the hash of the last input, if that was one command, and repeated says that this one is the same.
	lone     uint64
	repeated bool
}

func (d *dismissal) beginInput(data []byte) {
	d.repeated = d.earlier != nil && d.lone == xxhash.Sum64(data)
}

// usedUp follows a warned input of so many commands, with nothing behind it.
func (d *dismissal) usedUp(data []byte, commands uint64) {
	if *d = (dismissal{earlier: d.warning}); commands == 1 {
		d.lone = xxhash.Sum64(data)
	}
}

// dismiss ends the connection in place of a command, if that is due. A WATCH that stands must not be lost.
func (c *plainSession) dismiss(cmd *command) (ended bool) {
	d := &c.dismissal
	warning := d.earlier
	if d.earlier = nil; warning == nil || c.multi != nil {
		return false
	}
	begins := d.repeated || cmd.name == "multi" || cmd.name == "watch"
	watching := c.watched != nil && (c.watched.failure == nil || cmd.name != "watch")
	if begins && !watching && (c.routing.drained || c.host.CutOff()) {
		c.ending = warning
	}
	return c.ending != nil
}
