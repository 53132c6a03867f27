package decider

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// receiptFor returns what a call's receipt keeps of its reply, or else why there is no room for the call.
// Receipts alone never fill a shard: their callers are refused first, unless they free something.
func (d *Decider) receiptFor(c *call, old, next *keycmd.State, changed bool, b *batch) (kept []byte, outcome wire.Outcome) {
	switch {
	case changed && frees(old, next):
	case b.full && (changed || !keycmd.OnlyFrees(c.command())):
		return nil, wire.Full
	case d.Env.ReceiptsFull:
		return nil, wire.LongReply
	}
	if kept, fits := d.keep(c, len(old.Value)-len(next.Value), b); fits {
		return kept, wire.OK
	}
	return nil, wire.LongReply
}
