package client

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// writeID makes all the copies of a write one write. It belongs to the caller.
type writeID struct {
	time   stamp.Time
	random uint64
	madeAt time.Time
	ttl    time.Duration // the write's, which counts from the ID's time; zero for none
	// lapsed says that the TTL ran out during retries. Copies then say LATE, and leave a miss.
	lapsed bool
	// lasts is how long after time the latest copy may be made, and lease the most that it was given.
	lasts, lease time.Duration
}

const (
	// firstLease is how long a copy may take to be made, if its caller has that long. It is above all that a busy node
	// lets a call queue. A session that cancels a write waits so long before its next.
	firstLease = 2 * time.Second
	// leastLease allows for the error of clocks.
	leastLease = 250 * time.Millisecond
	// commitsWithin is how long a write that was logged at its deadline may take to commit, with no fault.
	commitsWithin = 100 * time.Millisecond
)

// allow sets the deadline of a copy that leaves at a cluster time, and whose caller has so long left.
func (id *writeID) allow(ctx context.Context, now stamp.Time, left time.Duration) {
	if deadline, has := ctx.Deadline(); has {
		left = min(left, time.Until(deadline))
	}
	lasts := (now - id.time).Duration() + max(min(left, id.lease), leastLease)
	id.lasts = min(max(id.lasts, lasts, leastLease).Truncate(time.Millisecond), idLife)
}

func newWriteID(clock *clock, now time.Time, ttl time.Duration) writeID {
	return writeID{time: clock.clusterTime(now), random: rand.Uint64(), madeAt: now, ttl: ttl, lease: firstLease}
}

func (id *writeID) appendBulk(dst []byte) []byte {
	var buf [48]byte
	var random [8]byte
	binary.BigEndian.PutUint64(random[:], id.random)
	text := append(strconv.AppendInt(buf[:0], int64(id.time), 10), '-')
	text = append(hex.AppendEncode(text, random[:]), '-')
	return resp.AppendBulk(dst, strconv.AppendInt(text, id.lasts.Milliseconds(), 10))
}

func (id *writeID) expired(server stamp.Time) bool {
	return id.ttl > 0 && id.time+stamp.Span(id.ttl) <= server
}

// isOverdue reports whether the latest copy's deadline has passed, and another could have a later one.
func (id *writeID) isOverdue(server stamp.Time) bool {
	return id.time+stamp.Span(id.lasts) < server && server < id.time+stamp.Span(idLife)
}

// beyondHelp reports, of an ID that may have landed and then got BADID at a server's time,
// whether its write must fail. It must once servers take the ID no more, or if its TTL ran out
// in time that no local clock showed, as in a suspension. Had that come before the ID was made,
// a lapse would drop a write that never lived. Had it come after, a new ID would make it twice.
func (id *writeID) beyondHelp(server stamp.Time) bool {
	// The monotonic clock leaves out a suspension, and the wall clock may be set back.
	age := max(time.Since(id.madeAt), time.Since(id.madeAt.Round(0)))
	unseen := id.time+stamp.Span(age+maxDoubt) < server
	return id.time+stamp.Span(idLife) < server || unseen && !id.lapsed && id.expired(server)
}
