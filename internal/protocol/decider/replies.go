package decider

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A receipt outlives its call by a minute, and its reply may be a whole value. So a long reply that
// a recent receipt has is not kept again: the new receipt refers to that one. The node limits the rest.

// referenceKind begins such a reference, and no reply. The batch's name and the receipt's index follow, as uvarints.
const referenceKind = 0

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

// keep returns what stands for a reply in the batch's next receipt. It reports false if there is no room for that.
func (d *Decider) keep(reply []byte, b *batch) (kept []byte, fits bool) {
	if len(reply) < longReplyBytes {
		return reply, true
	}
	shared, sum := &d.turn.shared, sha256.Sum256(reply)
	b.work += len(reply)
	shared.forgetBefore(b.Time - d.sharedFor())
	if reference := shared.references[sum]; reference != nil {
		return reference, true
	}
	if d.Env.RepliesFull {
		return nil, false
	}
	if shared.references == nil {
		*shared = sharedReplies{since: b.Time, references: map[digest][]byte{}}
	}
	reference := binary.AppendUvarint([]byte{referenceKind}, uint64(nameOf(d.home, b.Number+1)))
	shared.references[sum] = binary.AppendUvarint(reference, uint64(len(b.Receipts)))
	return reply, true
}

// replyOf reverses keep. It returns nil if the reply is gone, and reports false if it cannot be read yet.
func (d *Decider) replyOf(kept []byte) (reply []byte, read bool) {
	batch, size := binary.Uvarint(kept[1:])
	index, _ := binary.Uvarint(kept[1+max(size, 0):])
	found := d.Replica.Read(receiptsKey(batchName(batch)))
	if found == nil {
		return nil, false
	}
	if receipts := wire.DecodeProposal(found.Record.Value).Receipts; found.Found && index < uint64(len(receipts)) {
		return receipts[index].Reply, true
	}
	return nil, true
}

func isReference(kept []byte) bool { return len(kept) > 0 && kept[0] == referenceKind }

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
