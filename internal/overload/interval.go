package overload

import "time"

const (
	minInterval = 100 * time.Millisecond
	// A queue stands in an interval if it has standingCalls, and one call in lateShare
	// waits for standingWait. One replica set may be the bottleneck, with only some of the calls.
	lateShare     = 4
	standingWait  = 60 * time.Millisecond
	standingCalls = 256
)

// interval is the calls that ended in one stretch of time.
type interval struct {
	Calls
	// late counts the Later calls that waited for standingWait.
	late          int
	began, length time.Duration
}

func (i *interval) add(calls Calls) {
	i.Calls.add(calls)
	if calls.meanWait() >= standingWait {
		i.late += calls.Later
	}
}

// endsBy reports whether the interval is over. To guess a queue's length it must see the
// whole queue pass, and so lasts as long as its calls waited.
func (i *interval) endsBy(now time.Duration) bool {
	length := now - i.began
	return length >= minInterval && (i.Queue > 0 || length >= i.meanWait())
}

func (i *interval) end() time.Duration { return i.began + i.length }

// callsIn returns how many calls end in a span, at the interval's pace.
func (i *interval) callsIn(span time.Duration) float64 {
	return float64(i.all()) * float64(span) / float64(i.length)
}

// queue returns the number of calls that wait: as it was told, or else by Little's law.
func (i *interval) queue() float64 {
	if i.Queue > 0 {
		return float64(i.Queue)
	}
	return i.callsIn(i.meanWait())
}

func (i *interval) stands() bool { return i.late*lateShare > i.Later && i.queue() >= standingCalls }
