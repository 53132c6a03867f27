package decider

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// A receipt outlives its call by a minute, and its reply may be a whole value. So a long reply that
// a recent receipt has is not kept again: the new receipt refers to that one. When room is short:
//
//   - A call that no client can send again keeps only a digest. The replica that ran it can still answer.
//   - A reply that takes the place of what its call removed is kept, until such replies have more than crowded the node.
//   - Any other is kept within the node's budget, and refused beyond it.

// These begin what stands for a reply in a receipt, and no reply.
const (
	// referenceKind is followed by a batch's name and a receipt's index, as uvarints.
	referenceKind = iota
	packedKind
	digestKind
)

const (
	// A reply may be so many times as long as the items that it lists, for their framing and their scores.
	replyPerRemovedByte = 3
	workToPackByte      = 4
)

// replyPacker trains no dictionary, since none would travel with a receipt.
var replyPacker = pack.New(pack.Config{})

type digest = [sha256.Size]byte

// sharedReplies has references to the long replies of a turn's batches, from a time on. Each of those
// batches is published before the next is made, so whoever holds a reference holds its reply.
type sharedReplies struct {
	since      stamp.Time
	references map[digest][]byte
}

// sharedFor is how long later receipts may refer to one.
func (d *Decider) sharedFor() stamp.Time { return d.Env.Tuning.Grace / 2 }

func (s *sharedReplies) forgetBefore(t stamp.Time) {
	if s.since < t {
		*s = sharedReplies{}
	}
}

// keep returns what stands for a call's reply in the batch's next receipt, given how many bytes
// the call has removed from its value. It reports false if there is no room for that.
func (d *Decider) keep(c *call, removed int, b *batch) (kept []byte, fits bool) {
	if kept = c.reply; len(kept) < longReplyBytes {
		return kept, true
	}
	shared, sum := &d.turn.shared, sha256.Sum256(kept)
	b.work += len(kept)
	shared.forgetBefore(b.Time - d.sharedFor())
	if reference := shared.references[sum]; reference != nil {
		return reference, true
	}
	switch room := d.Env.ReplyRoom; {
	case room == nodeview.AmpleRoom:
	case c.Unnamed:
		return append([]byte{digestKind}, sum[:]...), true
	case len(kept) <= replyPerRemovedByte*removed && room <= nodeview.Crowding:
		kept = b.packed(kept) // as the value was
	case room != nodeview.LittleRoom:
		return nil, false
	}
	if len(kept) < longReplyBytes { // it does not last for those that would refer to it
		return kept, true
	}
	if shared.references == nil {
		*shared = sharedReplies{since: b.Time, references: map[digest][]byte{}}
	}
	reference := binary.AppendUvarint([]byte{referenceKind}, uint64(nameOf(d.home, b.Number+1)))
	shared.references[sum] = binary.AppendUvarint(reference, uint64(len(b.Receipts)))
	return kept, true
}

func (b *batch) packed(reply []byte) []byte {
	if pack.Promising(reply) {
		b.work += workToPackByte * len(reply)
		if packed := replyPacker.Pack(reply, 0); packed != nil {
			return append([]byte{packedKind}, packed...)
		}
	}
	return reply
}

// replyOf reverses keep, for one copy of the call. A reply that cannot be given has an outcome
// other than OK. It reports false if the reply cannot be read yet.
func (d *Decider) replyOf(kept []byte, c *call) (reply []byte, outcome wire.Outcome, read bool) {
	switch {
	case len(kept) == 0 || kept[0] > digestKind:
		return kept, wire.OK, true
	case kept[0] == digestKind:
		if sum := sha256.Sum256(c.reply); bytes.Equal(sum[:], kept[1:]) {
			return c.reply, wire.OK, true
		}
		return nil, wire.Undecided, true
	case kept[0] == packedKind:
		if reply, err := replyPacker.Expand(new([]byte), kept[1:]); err == nil {
			return reply, wire.OK, true
		}
		return nil, wire.TooOld, true
	}
	batch, size := binary.Uvarint(kept[1:])
	index, _ := binary.Uvarint(kept[1+max(size, 0):])
	found := d.Replica.Read(receiptsKey(batchName(batch)))
	if found == nil {
		return nil, wire.Undecided, false
	}
	if receipts := wire.DecodeProposal(found.Record.Value).Receipts; found.Found && index < uint64(len(receipts)) {
		return d.replyOf(bytes.Clone(receipts[index].Reply), c)
	}
	return nil, wire.TooOld, true
}

// longBytes returns the size of the long replies in some receipts.
func longBytes(receipts []wire.Receipt) (bytes int64) {
	for i := range receipts {
		if size := len(receipts[i].Reply); size >= longReplyBytes {
			bytes += int64(size)
		}
	}
	return bytes
}

// receiptsOf returns the record of a batch's receipts, without its value.
func (d *Decider) receiptsOf(b *wire.Proposal) mvcc.Record {
	record := mvcc.Record{Version: stamp.Version{Time: b.Time}, Expires: b.Time + d.receiptsLast()}
	if longBytes(b.Receipts) > 0 {
		record.Expires += d.sharedFor()
	}
	return record
}

// keptReplies sums the long replies in the region's receipts, by the span in which they expire.
type keptReplies struct {
	bySpan map[stamp.Time]int64
	bytes  int64
}

func (k *keptReplies) add(receipts []wire.Receipt, expires, span stamp.Time) {
	if bytes := longBytes(receipts); bytes > 0 {
		if k.bySpan == nil {
			k.bySpan = map[stamp.Time]int64{}
		}
		k.bySpan[expires/span] += bytes
		k.bytes += bytes
	}
}

func (k *keptReplies) forget(now, span stamp.Time) {
	maps.DeleteFunc(k.bySpan, func(at stamp.Time, bytes int64) bool {
		if at < now/span {
			k.bytes -= bytes
		}
		return at < now/span
	})
}

// ReplyBytes returns how much of the store holds long replies of this region's decisions.
func (d *Decider) ReplyBytes() int64 { return d.kept.bytes }
