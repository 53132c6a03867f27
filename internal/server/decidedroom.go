package server

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// Room for the replies of decisions, from when they are sent to their homes until those replies
// are queued; see gateway.ReplyRoom. A short reply needs only a read's allowance.

// allowReply sets how long a decision's reply may be before it has to ask for room. A few calls
// at a time get all that they could need, and so are spared a second trip to their homes.
func (c *pipeline) allowReply(r *request) {
	if r.MakeRoom != nil { // it has its part of a run's
		return
	}
	if r.SideBySide && keycmd.Writes(r.Value) {
		return // it has no ID, so the writes behind it must not pass it while it waits
	}
	r.roomReturns = c.roomReturns.Load()
	r.MakeRoom = func(bytes int) gateway.Room { return c.makeReplyRoom(r, bytes) }
	if c.server.unread.Load() == 0 && c.takeReplyRoom(r, keycmd.MaxReplyBytes, decidedSpareBytes) {
		r.MaxValue = keycmd.MaxReplyBytes
	} else {
		c.allow(r)
	}
}

// makeReplyRoom gives none once the client has hung up, since it may have gone on to later writes.
func (c *pipeline) makeReplyRoom(r *request, bytes int) gateway.Room {
	most := int64(decidedAheadBytes) // it must leave room for those that it will wait behind
	if r.hasTurn.Load() {
		most = decidedBytes
	}
	before := r.roomReturns
	switch r.roomReturns = c.roomReturns.Load(); {
	case c.sock.Failed():
		return gateway.ClientGone
	case c.takeReplyRoom(r, bytes, most):
		return gateway.RoomMade
	case c.unread.Load() > 0, r.roomReturns != before: // or its connection's own calls are taking turns with the room
		return gateway.ClientBehind
	}
	return gateway.NoRoom
}

// takeReplyRoom replaces the room that r has, if all decisions together then have at most so much.
func (c *pipeline) takeReplyRoom(r *request, bytes int, most int64) bool {
	taken := &c.server.decided
	more := int64(bytes) - r.replyRoom.Load()
	behind := c.server.unread.short() && c.unread.Load() > 0
	if taken.Load()+more > most || behind || !c.server.unread.fits(&claim{bytes: int64(bytes), unread: &c.unread}) {
		return false
	}
	taken.Add(more)
	r.replyRoom.Store(int64(bytes))
	return true
}

func (r *request) giveTurn() {
	if r.Kind == gateway.Decide {
		r.hasTurn.Store(true)
	}
}

// endReplyRoom returns what r has taken, which the caller must give back.
func (r *request) endReplyRoom() int64 {
	if r.Kind != gateway.Decide {
		return 0
	}
	r.hasTurn.Store(false)
	return r.replyRoom.Swap(0)
}

// decidedBytes returns the size of a decision's reply, and zero for any other request.
func (r *request) decidedBytes() int {
	if r.Kind != gateway.Decide {
		return 0
	}
	return r.largestValue()
}
