package client

import (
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
	// lapsed says that the TTL ran out during retries, and this is the ID of the
	// delete that stands in for the write.
	lapsed bool
}

func newWriteID(clock *clock, now time.Time, ttl time.Duration) writeID {
	return writeID{time: clock.clusterTime(now), random: rand.Uint64() &^ 1, madeAt: now, ttl: ttl}
}

func (id *writeID) appendBulk(dst []byte) []byte {
	var buf [40]byte
	var random [8]byte
	binary.BigEndian.PutUint64(random[:], id.random)
	text := append(strconv.AppendInt(buf[:0], int64(id.time), 10), '-')
	return resp.AppendBulk(dst, hex.AppendEncode(text, random[:]))
}

func (id *writeID) expired(server stamp.Time) bool {
	return id.ttl > 0 && id.time+stamp.Span(id.ttl) <= server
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

// lapse makes this the ID of a delete that does what the expired write would have
// done. It is the very next ID, so the delete beats the write's own copies and
// whatever they replace, and loses to everything that beats them.
func (id *writeID) lapse() { id.random, id.lapsed = id.random|1, true }
