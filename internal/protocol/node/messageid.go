package node

import (
	"fmt"
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A write whose ID is a queue message's has a fixed version, whatever its session has seen
// since. Its time is that of the sending, or just above the sender's token. Whatever the
// sender writes next lies above that; see aboveToken. All else is in Rand, from the top:
//
//	rank     orders the messages that one sender's token dates
//	step     orders a message's writes
//	a gap    for the fills that follow a step
//	name     tells apart the messages of one time and rank
//	content  is a hash of the write, since two handlers may write different values

// MaxStep is the last step of a message.
const MaxStep = 999

const (
	contentBits, stepShift = mvcc.ContentBits, mvcc.StepShift

	nameBits  = stepShift - contentBits - 1
	rankShift = stepShift + mvcc.StepBits

	contentMask = mvcc.ContentMask
	maxName     = 1<<nameBits - 1
	maxRank     = 1<<(64-rankShift) - 1

	// deleteBit is set in the content of an ambiguous message's delete, and of no other write of it.
	deleteBit = mvcc.DeleteBit

	// The gap holds several fills, each above the last one's tombstone.
	_ uint64 = 1<<(stepShift-1) - 4*mvcc.MaxFillStep
)

// aboveToken is how far an ordinary write's version lies above its token's time. The
// microsecond in between is for the messages that were sent with that token.
const aboveToken = 2

// Message is what a write's ID tells of a queue's message.
type Message struct {
	// Sent is the queue's timestamp, and SenderNow the time of the message's token.
	Sent, SenderNow stamp.Time
	// Stamped, unless zero, is when its sender's client stamped it, and Count how many
	// messages that session had sent just before.
	Stamped stamp.Time
	Count   uint64
	Step    int
}

// stampTrusted is how far a stamp and a coarse timestamp of one sending may be apart.
const stampTrusted = stamp.Second

// time prefers the stamp, which is finer than a queue's timestamp, is by the cluster's clock, and precedes
// its sender's next write however late the queue is. One that is far ahead counts for little. The result
// never falls as either time rises, or a message could beat a later one.
func (m *Message) time() stamp.Time {
	const shrink, mostShrunk = 1024, stamp.Second
	if m.Stamped == 0 {
		return m.Sent
	}
	near := min(m.Stamped, m.Sent+stampTrusted)
	return near + min((m.Stamped-near)/shrink, mostShrunk)
}

// stampedName tells stamps apart by a hash, and rises with the timestamp among the messages
// that were sent with the same headers: by the millisecond at first, and then ever more slowly.
func (m *Message) stampedName() uint64 {
	const hashed, earliest, fine = (maxName + 1) / 4, -512 * ms, (maxName + 1) / 2
	hash := keyspace.Hash(fmt.Appendf(nil, "%d@%d", m.Stamped, m.SenderNow))
	place := uint64(max(m.Sent-m.Stamped-earliest, 0) / ms)
	if place > fine {
		place = fine + uint64(2*math.Sqrt(float64(place-fine)))
	}
	return hash%hashed + min(place, maxName+1-hashed)
}

// hasDoubtfulPlace reports whether a message's write has found one from between its stamp and a much
// later timestamp. It must lose to that if the queue was late, and win if its headers were used again.
func (op *Op) hasDoubtfulPlace() bool {
	return slices.ContainsFunc(op.Results, func(r Result) bool {
		return op.version.Less(r.Version) && r.Version.Time <= op.queuedAt && !mvcc.OfOneMessage(r.Version, op.version)
	})
}

// SetMessage gives a write the ID of a message's step.
func (op *Op) SetMessage(m Message) {
	at := max(m.time(), m.SenderNow+1)
	hash := keyspace.Hash(fmt.Appendf(nil, "%d:%d-%d@%d", m.Sent, m.Stamped, m.Count, m.SenderNow))
	rank, name := uint64(maxRank), hash&maxName
	if m.Stamped != 0 {
		rank, name = min(m.Count, maxRank), m.stampedName()
	} else if behind := uint64(at - m.Sent); behind > maxRank<<nameBits {
		rank = 0
	} else if behind > 0 {
		place := maxRank<<nameBits - behind
		rank, name = place>>nameBits, place&maxName
	}
	op.ID = stamp.Version{Time: at, Rand: rank<<rankShift | uint64(m.Step)<<stepShift | name<<contentBits | hash>>(64-contentBits)}
	op.stampLead = at - min(at, max(m.Sent, m.SenderNow+1))
	if m.Stamped != 0 && m.Sent-m.Stamped > stampTrusted {
		op.queuedAt = m.Sent
	}
	op.FixedVersion, op.ambiguous = true, m.Stamped == 0 && m.Sent%ms == 0
}

// messageVersion completes the ID of a message's write by what it writes.
//
// An ambiguous message's delete may be that of a second change, and must then end what was
// filled after the first. So each of its copies is another write.
func (op *Op) messageVersion(now stamp.Time) stamp.Version {
	content := op.ID.Rand + keyspace.Hash(op.Value)
	if op.atomic != nil {
		content += keyspace.Hash(op.atomic.commit)
	}
	for _, field := range []uint64{uint64(op.Kind), uint64(op.TTL), uint64(op.Revision)} {
		content = (content + field) * 0x9e3779b97f4a7c15
		content ^= content >> 32
	}
	switch {
	case op.ambiguous && op.Kind == Del:
		content = deleteBit | uint64(now+idLead-op.ID.Time)
	case op.ambiguous:
		content &^= deleteBit
	}
	return stamp.Version{Time: op.ID.Time, Rand: op.ID.Rand&^contentMask | content&contentMask}
}

// awaitsClock reports whether a message's write must wait for the clock to pass its session's
// past. Its readers must be lifted above that, and since its version is lower, its stamp does so.
func (n *admission) awaitsClock(op *Op) bool {
	return op.FixedVersion && op.sentNow > max(op.ID.Time, n.env.Present())
}

var errEarly = fmt.Errorf("%w the message's time is ahead of this server's clock; nothing was written", ErrTryAgain)

// isEarly reports whether a message's ID is from the near future. No client can correct
// that as it does its own, but the same ID will soon be good.
func (n *admission) isEarly(op *Op) bool {
	lead := op.ID.Time - n.env.Now
	return op.FixedVersion && lead > idLead && (lead <= farFuture || n.clock.MayLeapTo(op.ID.Time))
}
