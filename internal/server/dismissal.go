package server

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// After CLUSTERDOWN or MASTERDOWN, redis-py's cluster client sends a whole pipeline again, with the writes that
// other nodes have made, or a transaction without its WATCH. Its asyncio client does much the same after a
// hang-up on a pipeline. So a node that it must leave tells it in three steps.
//
//  1. The rest of the input gets TRYAGAIN, and none of it runs. The client sends those commands again, one at a time.
//  2. An input that repeats a lone command, on any connection, gets ASK with this node's own address. If that
//     was a pipeline after all, the client takes it as it does TRYAGAIN. Otherwise it sends ASKING.
//  3. ASKING, or the start of a transaction, is sure to be no part of a pipeline, and gets a hang-up. The client
//     then reads the slots, and sends that call again.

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

// dismiss takes the second or third step in place of a command, if that is due. A WATCH that stands must not be lost.
func (c *plainSession) dismiss(cmd *command, args [][]byte) (due bool, reply error) {
	d := &c.dismissal
	input := d.input
	d.input = nil
	begins := cmd.name == "multi" || cmd.name == "watch"
	mayLeave := input != nil && d.warning == nil && c.multi == nil && (c.watched == nil || c.watched.failure != nil && cmd.name == "watch")
	warned := mayLeave && (begins && d.earlier != nil || c.server.loneRefusals.has(input))
	switch {
	case !warned:
		return false, nil
	case c.routing.isOutdated():
		d.warning = errDrained
	case c.host.CutOff():
		d.warning = errCutOff
	default:
		return false, nil
	}
	if begins {
		c.ending = errClusterDown
		return true, nil
	}
	return true, c.askHere(args[min(1, len(args)-1)])
}

// askHere names this node as redis-py does, since it looks the name up among those that it knows.
func (c *plainSession) askHere(key []byte) error {
	self, _ := c.host.Map().Node(c.host.ID())
	host, port, _ := net.SplitHostPort(self.Addr) // checked when the node joined
	if host == "localhost" {
		host = "127.0.0.1"
	}
	return fmt.Errorf("ASK %d %s:%s", keyspace.Slot(key), host, port)
}

// followsAsk reports whether a command is the ASKING of the third step.
func (c *plainSession) followsAsk(args [][]byte) bool {
	return c.library == resendsPipelines && is(args[0], "ASKING") && c.server.loneRefusals.any.Load()
}
