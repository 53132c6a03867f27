package node

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A write whose ID is a queue message's has a fixed version, which may lie below one in its
// session's past. An acknowledgement would then promise the session a value that it will
// never read. So such a write first asks for its keys' versions, and is refused if one is
// later. Only the message's own later steps are excused: their handler made this write first.

// contentMask covers the part of a fixed version's Rand that depends on what is written.
// The rest names the message.
const contentMask = 1<<40 - 1

var errSuperseded = fmt.Errorf("%w a key has a write from after the message was sent; nothing was written now, though an earlier delivery may have been", ErrStale)

// MessageRand returns the Rand of a fixed version, given hashes of its message and its content.
func MessageRand(message, content uint64) uint64 { return message&^contentMask | content&contentMask }

// mayBeSuperseded reports whether the Op's session may know of a write that beats it.
func (op *Op) mayBeSuperseded() bool { return op.FixedVersion && op.Token.Now >= op.ID.Time }

// superseded reports whether such a write was found.
func (op *Op) superseded() bool {
	return slices.ContainsFunc(op.Results, func(r Result) bool {
		return op.ID.Less(r.Version) && !ofOneMessage(op.ID, r.Version)
	})
}

func ofOneMessage(earlier, later stamp.Version) bool {
	return later.Time-earlier.Time < ms && (earlier.Rand^later.Rand)&^contentMask == 0
}
