package token

import (
	"encoding/binary"

	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// A group that starts from its disks may have been restored from a backup. A token
// of the history that it lacks is known by a time from before the restart, which a
// merge or a read would replace with a later one. So the token keeps those apart.

// Cross tells the token of a restart, and saves the times that it had by then.
func (t *Token) Cross(restart stamp.Time) {
	if restart > t.Restart {
		t.Restart, t.Before = restart, t.before(restart)
	}
}

// before returns what Before would be once the token has heard of restart.
func (t *Token) before(restart stamp.Time) stamp.Vector {
	before := t.Before
	if restart == t.Restart {
		return before
	}
	for r, at := range t.Cut {
		if at <= restart {
			before.Raise(stamp.Region(r), at)
		}
	}
	for _, w := range t.Recent() {
		if w.Safe <= restart {
			before.Raise(w.Region, w.Safe)
		}
	}
	return before
}

func (t *Token) mergeBefore(o *Token) {
	if t.Cross(o.Restart); t.Restart != 0 {
		before := o.before(t.Restart)
		t.Before.Merge(&before)
	}
}

// timeBytes is the size of Restart, and of each time of Before, in a token's text.
const timeBytes = timeBits / 8

func (t *Token) appendRestart(b []byte) []byte {
	b = appendTime(b, t.Restart)
	mask := len(b)
	b = append(b, 0)
	for r, at := range t.Before {
		if at != 0 {
			b[mask] |= 1 << r
			b = appendTime(b, at)
		}
	}
	return b
}

// parseRestart reads what appendRestart wrote, and returns the rest.
func (t *Token) parseRestart(b []byte) (rest []byte, ok bool) {
	if len(b) <= timeBytes {
		return nil, false
	}
	t.Restart = timeAt(b)
	mask, b := b[timeBytes], b[timeBytes+1:]
	for r := 0; mask != 0; r, mask = r+1, mask>>1 {
		if mask&1 == 0 {
			continue
		}
		if len(b) < timeBytes {
			return nil, false
		}
		t.Before[r], b = timeAt(b), b[timeBytes:]
	}
	return b, t.Restart != 0 && t.Before.Max() <= t.Restart
}

func appendTime(b []byte, at stamp.Time) []byte {
	return binary.LittleEndian.AppendUint64(b, uint64(at))[:len(b)+timeBytes]
}

func timeAt(b []byte) stamp.Time {
	var word [8]byte
	copy(word[:], b[:timeBytes])
	return stamp.Time(binary.LittleEndian.Uint64(word[:]))
}
