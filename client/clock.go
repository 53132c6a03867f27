package client

import (
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// instant is a reading of the monotonic clock: the time since Dial.
type instant = time.Duration

const never instant = math.MaxInt64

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

// clock follows cluster time on the monotonic clock. The local wall clock only
// tells it when to ask again.
type clock struct {
	start  time.Time
	offset atomic.Int64 // cluster time at start; zero until a server has told it
	// wallLead is how far the wall clock had gained on the monotonic one at the last reading.
	wallLead atomicDuration
}

func (c *clock) now() instant { return time.Since(c.start) }

func (c *clock) clusterTime(now time.Time) stamp.Time {
	return stamp.Time(c.offset.Load()) + stamp.Span(now.Sub(c.start))
}

// follow takes in a server's time, which it read at some moment between sent and
// now. The clock moves only as far as that proves it wrong, so a reply that sat out
// a stall, which proves little, does no harm. The first reading errs on the early
// side, where an ID has 60 s of room instead of 250 ms.
func (c *clock) follow(server stamp.Time, sent instant) {
	earliest, latest := int64(server-stamp.Span(c.now())), int64(server-stamp.Span(sent))
	c.offset.Store(min(max(c.offset.Load(), earliest), latest))
}

func (c *clock) leadAt(now time.Time) time.Duration {
	return now.Round(0).Sub(c.start.Round(0)) - now.Sub(c.start)
}

// jumped reports whether the wall clock has jumped ahead since the last reading,
// as after a suspension of the machine, which the monotonic clock leaves out.
func (c *clock) jumped(now time.Time) bool { return c.leadAt(now)-c.wallLead.Load() > maxDoubt }

// serverTime returns the time at the end of a BADID message.
func serverTime(message string) (stamp.Time, bool) {
	_, digits, _ := strings.Cut(message, "server time ")
	micros, err := strconv.ParseInt(digits, 10, 64)
	return stamp.Time(micros), err == nil
}
