package decider

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// receiptFor returns what a call's receipt keeps of its reply, or else why there is no room for the call.
// Receipts alone never fill a shard: their callers are refused first, unless they free something.
// A pop is never refused, so it is the push that must wait for the memory of earlier pops.
func (d *Decider) receiptFor(c *call, old, next *keycmd.State, changed bool, b *batch) (kept []byte, outcome wire.Outcome) {
	switch {
	case changed && frees(old, next):
	case b.full && (changed || !keycmd.OnlyFrees(c.command())):
		return nil, wire.Full
	case d.Env.ReceiptsFull, d.Env.ReplyRoom >= nodeview.Crowding && next.Bytes()-old.Bytes() >= longReplyBytes:
		return nil, wire.LongReply
	}
	if kept, fits := d.keep(c, old.Bytes()-next.Bytes(), b); fits {
		return kept, wire.OK
	}
	return nil, wire.LongReply
}

// sentBack is the key and command of the call that a batch has last sent back for room, and the size of its reply.
type sentBack struct {
	data  []byte
	bytes int
}

// sendsBackAlike reports whether it has sent a call back as the last was. Hundreds may ask the same, and need not all run.
func (d *Decider) sendsBackAlike(c *call, b *batch) bool {
	alike := c.lacksRoomFor(b.sentBack.bytes) && bytes.Equal(c.data, b.sentBack.data)
	if alike {
		d.askForRoom(c, b.sentBack.bytes)
	}
	return alike
}

// lacksRoomFor reports whether a call's gateway must make room before it is sent such a reply.
// One that may have been decided is never sent back, since its reply may be kept nowhere else.
func (c *call) lacksRoomFor(bytes int) bool {
	return c.MaxReply != 0 && bytes > int(c.MaxReply) && !c.proposed
}

// askForRoom ends a call, which its gateway sends again once it has room.
func (d *Decider) askForRoom(c *call, bytes int) {
	reply := d.newReply(c, wire.Raise)
	reply.Values = append(reply.Values, wire.Value{Found: true, Withheld: bytes})
	d.end(c, reply)
}
