package overload

import "time"

const (
	// The wait is held to a target. That starts at minTarget, or at the time to end
	// shortQueue calls if that is more, and never passes maxTarget.
	minTarget  = 4 * time.Millisecond
	maxTarget  = 80 * time.Millisecond
	shortQueue = 128
	// A short queue makes small batches, and a call takes some time even in none. So the
	// target rises while calls end at under fullPace of the capacity, and otherwise falls.
	fullPace   = 0.75
	targetRise = 1.1
	targetFall = 0.95
	// It also rises while under one first call in mildShare is turned away. A longer queue
	// may then serve them all, and a short one would keep the overload from ending.
	mildShare = 4
	// capacityFade lowers the capacity in each interval in which even maxTarget falls short.
	capacityFade = 0.98
	// paceIntervals is how many intervals the pace is a mean of.
	paceIntervals = 4

	// A gate that hears of no further call opens after so many times the target.
	shutTargets = 4
	// Overload ends after calmSpan in which under one first call in calmShare was turned away.
	calmSpan  = 500 * time.Millisecond
	calmShare = 16
)

// shedding holds a queue to a limit, by shutting the gate whenever it is longer.
type shedding struct {
	// capacity is how many calls ended in a second while the queue grew, and pace how many do now.
	capacity, pace float64
	target         time.Duration
	// recent is the mean wait over about the last target, up to notedAt.
	recent, notedAt time.Duration
	// neededAt is the end of the last interval that showed the overload to go on.
	neededAt time.Duration
}

func newShedding(now time.Duration, capacity float64) *shedding {
	s := &shedding{capacity: capacity, pace: capacity, recent: maxTarget, notedAt: now, neededAt: now}
	s.scaleTarget(0)
	return s
}

// limit returns the length of a queue that makes each call wait for the target.
func (s *shedding) limit() float64 { return max(s.capacity, s.pace) * s.target.Seconds() }

func (s *shedding) scaleTarget(factor float64) {
	short := time.Duration(shortQueue / max(s.capacity, s.pace) * float64(time.Second))
	s.target = min(max(time.Duration(float64(s.target)*factor), short, minTarget), maxTarget)
}

// goesOn takes the next interval, and reports whether there is still overload. Calls that
// are stuck behind a partition make a long queue too, but those that end are then quick.
func (s *shedding) goesOn(i *interval, turnedAway int) bool {
	offered := turnedAway + i.First
	many := turnedAway*calmShare > offered
	if i.stands() || many && i.meanWait() >= minTarget/4 {
		s.neededAt = i.end()
	}
	s.pace += (i.callsIn(time.Second) - s.pace) / paceIntervals
	switch {
	case turnedAway*mildShare < offered:
		s.scaleTarget(targetRise)
	case s.pace >= fullPace*s.capacity:
		s.scaleTarget(targetFall)
	case i.queue() > 2*s.limit(): // it is still draining
	case s.target < maxTarget:
		s.scaleTarget(targetRise)
	default:
		s.capacity = max(s.capacity*capacityFade, 1)
	}
	return i.end()-s.neededAt < calmSpan
}

// note takes calls that have ended, and returns until when the gate is shut.
func (s *shedding) note(now time.Duration, calls Calls) (shutUntil time.Duration) {
	long := float64(calls.Queue) > s.limit()
	if calls.Queue == 0 {
		// The cap keeps a few long waits from outweighing many short ones.
		wait := min(calls.meanWait(), 4*s.target)
		weight := float64(calls.Later)/s.limit() + float64(max(now-s.notedAt, 0))/float64(s.target)
		s.recent += time.Duration(float64(wait-s.recent) * min(weight, 1))
		s.notedAt, long = now, s.recent > s.target
	}
	if long {
		return now + shutTargets*s.target
	}
	return 0
}
