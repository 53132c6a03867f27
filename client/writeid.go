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
	// mayLand says that some copy was not refused outright.
	mayLand bool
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

// spent reports, of an ID that got BADID at a server's time, whether no copy of it
// can ever have shown a value. Only then may the write take a new ID, since it
// would otherwise happen twice.
func (id *writeID) spent(server stamp.Time) bool {
	// The monotonic clock leaves out a suspension, and the wall clock may be set back.
	age := max(time.Since(id.madeAt), time.Since(id.madeAt.Round(0)))
	life := idLife
	if age < id.ttl {
		life = min(life, id.ttl)
	}
	tooOldWhenMade := id.time+stamp.Span(life+age) < server
	return !id.mayLand || tooOldWhenMade && !id.lapsed
}

// lapse makes this the ID of a delete that does what the expired write would have
// done. It is the very next ID, so the delete beats the write's own copies and
// whatever they replace, and loses to everything that beats them.
func (id *writeID) lapse() { id.random, id.lapsed = id.random|1, true }
