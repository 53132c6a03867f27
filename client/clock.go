package client

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// instant is a reading of the monotonic clock: the time since Dial.
type instant = time.Duration

// atomicDuration holds an instant or a span.
type atomicDuration struct{ n atomic.Int64 }

func (a *atomicDuration) Load() time.Duration   { return time.Duration(a.n.Load()) }
func (a *atomicDuration) Store(d time.Duration) { a.n.Store(int64(d)) }

// average takes a sample into a running mean over about so many. It is clipped, so
// that one stall counts for little. Updates may race; losing one does no harm.
func (a *atomicDuration) average(sample, samples time.Duration) {
	mean := a.Load()
	a.Store(mean + (min(sample, 2*mean+time.Millisecond)-mean)/samples)
}

// clock follows cluster time on the monotonic clock, so the local wall clock
// plays no part in a write's ID.
type clock struct {
	start  time.Time
	offset atomic.Int64 // cluster time at start
}

// promptReply is the longest round trip whose reading may set the clock back.
const promptReply = 50 * time.Millisecond

func (c *clock) now() instant { return time.Since(c.start) }

// follow takes a server's time, asked for at sent, as the time right now. That
// errs on the early side, where an ID has 60 s of room instead of 250 ms.
func (c *clock) follow(server stamp.Time, sent instant) {
	now := c.now()
	if offset := int64(server - stamp.Span(now)); now-sent < promptReply || offset > c.offset.Load() {
		c.offset.Store(offset)
	}
}

// correct takes the server's time from the end of a BADID message.
func (c *clock) correct(message string) {
	_, digits, _ := strings.Cut(message, "server time ")
	if micros, err := strconv.ParseInt(digits, 10, 64); err == nil {
		c.follow(stamp.Time(micros), c.now())
	}
}

// appendID appends a new write ID.
func (c *clock) appendID(dst []byte) []byte {
	var random [8]byte
	binary.LittleEndian.PutUint64(random[:], rand.Uint64())
	dst = strconv.AppendInt(dst, c.offset.Load()+c.now().Microseconds(), 10)
	return hex.AppendEncode(append(dst, '-'), random[:])
}
