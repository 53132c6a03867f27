package decider

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// call is one copy of a client's call.
type call struct {
	from    topology.NodeID
	request uint64
	// name is its ID, mixed with its key.
	name stamp.Version
	wire.Decision
	// tombstone is the version of a delete that is only to be counted; see deletes.go.
	tombstone stamp.Version
	// past and now are its token's.
	past stamp.Vector
	now  stamp.Time
	// data has its key and then its command.
	data     []byte
	keyBytes int
	// writes says that the command may change its key. Any other needs no receipt, since it can run again.
	writes bool
	// proposed says that it has been in a batch, which may have been chosen. Reply is from the last of those.
	proposed bool
	reply    keycmd.Reply
}

func (c *call) key() []byte     { return c.data[:c.keyBytes:c.keyBytes] }
func (c *call) command() []byte { return c.data[c.keyBytes:] }

// Take accepts a DecideStep whose past has arrived. It keeps nothing of req.
func (d *Decider) Take(from topology.NodeID, req *wire.Request) {
	var c *call
	if last := len(d.spare) - 1; last >= 0 {
		c, d.spare = d.spare[last], d.spare[:last]
	} else {
		c = new(call)
	}
	key, id, command := req.Keys[0], req.Write.Record.Version, req.Write.Record.Value
	var tombstone stamp.Version
	if req.Write.Record.Flags&mvcc.Dead != 0 {
		tombstone, command = id, deleteCommand
	}
	*c = call{
		from: from, request: req.ID, tombstone: tombstone, name: stamp.Version{Time: id.Time, Rand: id.Rand + keyspace.Hash(key)},
		Decision: req.Write.Decision, past: req.Cut, now: req.Write.Above,
		data: append(append(c.data[:0], key...), command...), keyBytes: len(key), writes: keycmd.Writes(command), reply: c.reply[:0],
	}
	d.calls, d.asked = d.calls+1, d.asked || !c.counts()
	switch {
	case d.Env.Scopes.HomeOf(key, d.Env.Map).Region != d.home:
		d.refuse(c, wire.Raise)
	case d.Halted():
		d.refuseHalted(c, d.home)
	case d.calls > maxCalls:
		d.refuse(c, wire.Behind)
	default:
		d.queue = append(d.queue, c)
	}
}

// lapsed reports whether it has refused a call, since its gateway may have given up by a time.
//
// One that was asked for more time may never have heard that, so it must send another copy.
func (d *Decider) lapsed(c *call, now stamp.Time) bool {
	lapsed := now > c.Until
	if lapsed && c.Held {
		d.refuse(c, wire.Raise)
	} else if lapsed {
		d.refuse(c, wire.Elsewhere)
	}
	return lapsed
}

// hold asks a call's gateway for more time, once.
func (d *Decider) hold(c *call) {
	if !c.Held {
		c.Held = true
		d.Replica.Reply(c.from, d.newReply(c, wire.Held))
	}
}

func (d *Decider) newReply(c *call, outcome wire.Outcome) *wire.Reply {
	d.reply = wire.Reply{ID: c.request, Outcome: outcome, Values: d.reply.Values[:0]}
	return &d.reply
}

// refuse ends a call. Most outcomes promise that it has had no effect, which nobody can once it has been proposed.
func (d *Decider) refuse(c *call, outcome wire.Outcome) { d.end(c, d.newRefusal(c, outcome)) }

func (d *Decider) newRefusal(c *call, outcome wire.Outcome) *wire.Reply {
	if c.proposed {
		outcome = wire.Undecided
	} else if c.counts() && slices.Contains([]wire.Outcome{wire.Halted, wire.TooOld, wire.Full, wire.LongReply}, outcome) {
		outcome = wire.Raise
	}
	return d.newReply(c, outcome)
}

// refuseHalted ends a call that must wait for an operator's word on a region's loss.
func (d *Decider) refuseHalted(c *call, r stamp.Region) {
	reply := d.newRefusal(c, wire.Halted)
	reply.Region = r
	d.end(c, reply)
}

// end gives a call its last reply.
func (d *Decider) end(c *call, reply *wire.Reply) {
	d.Replica.Reply(c.from, reply)
	d.calls--
	if len(d.spare) < maxSpareCalls && cap(c.data)+cap(c.reply) <= spareBytes {
		d.spare = append(d.spare, c)
	} else {
		c.data, c.reply = nil, nil // they may be megabytes
	}
}
