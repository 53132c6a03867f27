package overload

import "time"

const (
	// Overload begins once a queue has stood for onsetSpan, and has outgrown its longest by
	// riseFactor onsetRises times. A fixed number of callers does that twice at most, as
	// they start. A rise is forgotten after riseLife with no other.
	onsetSpan  = 500 * time.Millisecond
	onsetRises = 4
	riseFactor = 1.2
	// riseCalls more are a rise too, if the length is known and no guess.
	riseCalls = 2048
	riseLife  = time.Second
	// Timeouts cap a queue. So it need not grow once it takes hopelessWait, or one
	// call in hopelessShare times out.
	hopelessWait  = 2 * time.Second
	hopelessShare = 8
	// Turning sessions away helps only if one call in firstShare, or more, begins one.
	firstShare = 32
	// A queue may fail to stand for so long, since it moves from server to server.
	maxLapse = 250 * time.Millisecond
)

// onset follows a queue for as long as it stands.
type onset struct {
	// These are the ends of intervals: the first and last in which it stood, and the last
	// in which rises changed.
	since, until, countedAt time.Duration
	longest                 float64
	rises                   int
	// ended counts the calls after since.
	ended int
}

// reached takes the next interval, and reports whether overload has begun.
func (o *onset) reached(i *interval) bool {
	if o.lapse(i) > maxLapse {
		*o = onset{}
	}
	o.ended += i.all()
	if !i.stands() {
		return false
	}
	switch now, queue := i.end(), i.queue(); {
	case o.longest == 0:
		*o = onset{since: now, countedAt: now, longest: queue}
	case o.outgrown(i) || hopeless(i):
		o.longest, o.countedAt = max(o.longest, queue), now
		o.rises++
	case now-o.countedAt > riseLife:
		o.rises, o.countedAt = max(o.rises-1, 0), now
	}
	o.until = i.end()
	return o.rises >= onsetRises && o.until-o.since >= onsetSpan && sessionsAreTheLoad(i)
}

// pace returns how many calls a second have ended while the queue stood.
func (o *onset) pace() float64 { return float64(o.ended) / (o.until - o.since).Seconds() }

// lapse returns for how long no queue has been seen. An interval vouches only for its
// end, since it may have begun long before, with no call until then.
func (o *onset) lapse(i *interval) time.Duration {
	if i.stands() {
		return i.end() - minInterval - i.meanWait() - o.until
	}
	return i.end() - o.until
}

func (o *onset) outgrown(i *interval) bool {
	return i.queue() > riseFactor*o.longest || float64(i.Queue) > o.longest+riseCalls
}

func hopeless(i *interval) bool {
	return i.meanWait() >= hopelessWait || i.TimedOut*hopelessShare >= i.all()
}

func sessionsAreTheLoad(i *interval) bool {
	return i.First*firstShare >= i.all() && 2*i.Fills < i.all()
}
