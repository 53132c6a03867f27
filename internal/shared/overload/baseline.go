package overload

import "time"

// The least wait stands for baselineLasts or twice that. Three quarters of it count, up to maxBaseline.
const (
	baselineLasts = 4 * time.Second
	maxBaseline   = 75 * time.Millisecond
)

// baseline is the part of the wait that does not go away. On a slow machine or network it is long at any load, and
// turning sessions away would only leave processors idle. See journal/decisions/speed/slow-is-not-overloaded.md.
type baseline struct {
	// least is that since began, and before that of the span before.
	least, before time.Duration
	began         time.Duration
	known         bool
}

func excusable(wait time.Duration) time.Duration { return min(wait*3/4, maxBaseline) }

// note takes the mean wait of the calls of a moment.
func (b *baseline) note(now, wait time.Duration) {
	switch wait = excusable(wait); {
	case !b.known || now-b.began >= 2*baselineLasts:
		*b = baseline{wait, wait, now, true}
	case now-b.began >= baselineLasts:
		*b = baseline{wait, b.least, now, true}
	default:
		b.least = min(b.least, wait)
	}
}

// probe begins an overload, in which turning sessions away will show how much of the wait that can cure.
func (b *baseline) probe(now time.Duration) { *b = baseline{maxBaseline, b.wait(), now, true} }

// hold is note for the rest of it. The baseline rises once at most, or it would follow the queue that it allows.
func (b *baseline) hold(now, wait time.Duration) {
	if b.least = min(b.least, excusable(wait)); now-b.began >= baselineLasts {
		b.before = b.least
	}
}

func (b *baseline) wait() time.Duration { return min(b.least, b.before) }
