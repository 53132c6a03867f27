package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// Nobody knows how long a decision's reply is until it has run. So its home makes it only if the
// reply fits the room that the call came with, and otherwise sends it back with the size.

// ReplyRoom is the part of an Op that bounds a Decide's reply.
type ReplyRoom struct {
	// MakeRoom, unless nil, limits the reply to MaxValue, until it grants more. It
	// is called from inside the Node, and reports at once whether so many bytes fit.
	MakeRoom func(bytes int) Room
	wanted   int
	// awaitsClient says that it is among the Gateway's awaitingClients.
	awaitsClient bool
}

// Room is the answer to MakeRoom.
type Room int

const (
	// NoRoom has the call refused, if it lasts for renewHoldsFor.
	NoRoom Room = iota
	// ClientBehind has it wait for as long as its own client has replies to read, or is being sent some, as a read does.
	ClientBehind
	// ClientGone has it refused at once.
	ClientGone
	// RoomMade lets it go on.
	RoomMade
)

// maxAwaitingClients leaves most slots, and most of each tick, to calls whose clients read.
const maxAwaitingClients = maxInFlight / 16

var errNoReplyRoom = fmt.Errorf("%w replies that clients have not read leave no room for this one", ErrBusy)

func (op *Op) maxReply() uint64 {
	if op.MakeRoom == nil {
		return 0
	}
	return uint64(op.MaxValue)
}

// noteLongReply follows a reply that sends a decision back.
func (g *Gateway) noteLongReply(op *Op, m *wire.Reply) {
	if op.MakeRoom != nil && len(m.Values) == 1 && op.decides() {
		op.wanted = m.Values[0].Withheld
		op.deadline = max(op.deadline, op.since+renewHoldsFor)
	}
}

// roomForReply returns what holds a call back, and whether that is final.
func (g *Gateway) roomForReply(op *Op) (final bool, err error) {
	if op.wanted == 0 {
		return false, nil
	}
	// The value may grow before the next copy comes.
	const slackDivisor = 4
	bytes := op.wanted + op.wanted/slackDivisor
	room := op.MakeRoom(bytes)
	if g.endAwaitingClient(op); room == RoomMade {
		op.MaxValue, op.wanted = bytes, 0
		return false, nil
	}
	if g.awaitingClients < maxAwaitingClients {
		op.awaitsClient = true
		g.awaitingClients++
	}
	if op.awaitsClient && room == ClientBehind {
		op.deadline = g.env.Mono + renewHoldsFor
	}
	return room == ClientGone, errNoReplyRoom
}

func (g *Gateway) endAwaitingClient(op *Op) {
	if op.awaitsClient {
		op.awaitsClient = false
		g.awaitingClients--
	}
}
