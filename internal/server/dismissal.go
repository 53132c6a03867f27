package server

import (
	"errors"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// After CLUSTERDOWN or MASTERDOWN, redis-py's cluster client sends a whole pipeline again, with the writes that
// other nodes have made, or a transaction without its WATCH. So a node that it must leave tells it in two steps.
//
//  1. The rest of the input gets TRYAGAIN, and none of it runs. The client sends those commands again, one at a time.
//  2. An input that is sure to begin a call gets a hang-up. The client then reads the slots, and sends
//     that call again. Such an input repeats a lone command, on any connection, or begins a transaction.

var (
	errCutOff  = errors.New("TRYAGAIN this node is cut off from its region, so use another; nothing was written")
	errDrained = errors.New("TRYAGAIN this node has been drained, so read the slots again; nothing was written")
)

// loneRefusals has the hashes of some inputs of one command that a node has lately warned.
type loneRefusals struct {
	any    atomic.Bool
	hashes [256]atomic.Uint64
}

func (l *loneRefusals) add(input []byte) {
	hash := xxhash.Sum64(input)
	l.hashes[hash%uint64(len(l.hashes))].Store(hash)
	l.any.Store(true)
}

func (l *loneRefusals) has(input []byte) bool {
	if !l.any.Load() {
		return false
	}
	hash := xxhash.Sum64(input)
	return l.hashes[hash%uint64(len(l.hashes))].Load() == hash
}

// dismissal is how far a connection has been told to leave.
type dismissal struct {
	// warning is the reply to the rest of the input, or nil. Earlier is the last of an input that was used up.
	warning, earlier error
	// input is the one at hand, until its first command.
	input []byte
}

// endWarning follows a warned input of so many commands, with nothing behind it.
func (c *plainSession) endWarning(input []byte, commands uint64) {
	if c.dismissal = (dismissal{earlier: c.dismissal.warning}); commands == 1 {
		c.server.loneRefusals.add(input)
	}
}

// dismiss ends the connection in place of a command, if that is due. A WATCH that stands must not be lost.
func (c *plainSession) dismiss(cmd *command) (ended bool) {
	d := &c.dismissal
	input := d.input
	if d.input = nil; input == nil || d.warning != nil || c.multi != nil || c.watched != nil && (c.watched.failure == nil || cmd.name != "watch") {
		return false
	}
	begins := d.earlier != nil && (cmd.name == "multi" || cmd.name == "watch") || c.server.loneRefusals.has(input)
	if begins && (c.routing.isOutdated() || c.host.CutOff()) {
		c.ending = errClusterDown
	}
	return c.ending != nil
}
