// Package usual is the short path of the usual read: up to MaxKeys small values, for a token that
// nothing is wrong with. Such a read asks no question that only a rare call needs. Whatever is
// not usual, or stops being so, is left to the general machinery of package gateway. The usual
// write shares its Summary and that rule, and is described here too.
//
// # Steps of a read
//
//  1. The node's [Summary] admits the token.
//  2. If the node holds all the keys, a [Reader] answers on the spot. Readers change nothing, so
//     several run at once. Otherwise the read is a [Call] of the node's [Entry].
//  3. The Entry puts an item for each key in the frame of a [Lane], which leads to one of the key's
//     replicas. Frames leave with the node's next flush, on the ordinary links.
//  4. That node's [Answerer] takes all the frames that have come together, so that their waits for
//     memory overlap. It answers most items by a readrule.Glance, and the rest by readrule.Read.
//  5. The Entry raises the token by the answers, and ends the Call with the last.
//
// A plain read must see all that the region has acknowledged. So its items always go to their
// replicas, which first hear from a peer.
//
// # Steps of a write
//
// It sets or deletes one key, and needs no round of reading.
//
//  1. The Summary admits its token. The gateway fixes its version, and sends a wire.UsualWrite to one
//     of the key's replicas, its coordinator; see gateway/usualwrite.go.
//  2. That one finds nothing special about itself or the key. It logs the write, journals it and
//     sends it to both peers; see replica/usualwrite.go.
//  3. Each peer stores it, which commits it, and vouches for it to the gateway; see replica/vouch.go.
//  4. The word of both peers ends the write, or else the coordinator's wire.Ack. The token then lists it.
//
// # Invariants
//
// The short path only ever succeeds. At any moment a call can be spelled out, into what the long path
// would have had by then. So a new rule goes on the long path, and the short one turns away the calls that it is about.
//
// A write is acknowledged once all three replicas have it, or two and the coordinator's disk.
//
// This package decides nothing about what a read may show. That is package readrule's alone.
//
// An item stands for a wire.Request, and has its ID. One that the rule does not answer at once is
// handed to its replica as that request, and gets an ordinary wire.Reply.
//
// No Call is sent twice or refused here. One that must wait, is overdue, loses its
// link or gets an odd reply is spelled out: it becomes an ordinary call whose requests are already on
// their way. So hedges and deadlines have one set of rules, and a late answer still counts.
//
// A Call's token stays as it was sent until the Call ends, so every copy of a request has the same claims.
//
// A Lane has at most window frames under way. The slower a replica is, the fewer and larger are
// the frames that it gets, and the more reads of a hot key share one ask in each; see crowd.go.
//
// # What was rejected
//
// An object with parts and a request for each call cost twice as much, mostly in waits for memory.
// Frames that go round the links would have to do without the links' order, on which dictionaries,
// mixed prefixes and scopes rely. A write that went straight to all three replicas would let a paused
// one stop its peers' time. See the-usual-read.md and peers-vouch-for-a-write.md in journal/decisions/speed.
package usual

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// What a Call may have.
const (
	keyBits     = 4
	MaxKeys     = 1 << keyBits
	MaxKeyBytes = 255
	// maxValueBytes is the most that an answer carries. A larger value takes an ordinary reply.
	maxValueBytes = 32 << 10
)

const (
	// A trip takes about four rounds, so window holds no frame back from a sound replica. Without
	// rounds, and with thousands of flushes in each trip, it adds about a tenth.
	window = 16
	// A frame is sent as soon as it has fullBytes, so that it fits a relay's record.
	fullBytes = 24 << 10
	// together is how many keys' waits for memory overlap.
	together = 32
)

// Expand replaces packed values by what they stand for, which lies in room. It reports false
// if they are damaged, or larger than a replica may send.
func Expand(packer *pack.Packer, room *[]byte, values []wire.Value) bool {
	total := 0
	for i := range values {
		if v := &values[i]; v.Packed {
			value, err := packer.Expand(room, v.Bytes)
			total += len(value)
			if err != nil || total > keyspace.MaxReadBytes {
				return false
			}
			v.Bytes, v.Packed = value, false
		}
	}
	return true
}
