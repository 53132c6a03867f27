package token

import (
	"encoding/binary"
	"math/bits"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A group that starts from its disks may have been restored from a backup. A token
// of the history that it lacks is known by the restart that it names and the times that
// it got meanwhile. A merge or a read would replace both, so the token keeps them apart.

// Cross tells the token of a restart, and saves what it had until then.
func (t *Token) Cross(restart stamp.Time) {
	if restart <= t.Restart {
		return
	}
	if past := t.Past(); past != (stamp.Vector{}) {
		t.Previous, t.Before = t.Restart, past
	}
	t.Restart = restart
}

func (t *Token) mergeBefore(o *Token) {
	t.Cross(o.Restart)
	if t.Restart == 0 {
		return
	}
	crossed := *o
	crossed.Cross(t.Restart)
	t.Previous = max(t.Previous, crossed.Previous)
	t.Before.Merge(&crossed.Before)
}

// The sizes, in a token's text, of a restart's name and of the age of a time of Before.
// A time that is too old for that, at nine years, is left out.
const timeBytes, ageBytes = timeBits / 8, 6

func (t *Token) appendRestart(b []byte) []byte {
	b = appendTime(b, t.Restart, timeBytes)
	mask := len(b)
	b = append(b, 0)
	for r, at := range t.Before {
		if age := t.Now - at; at != 0 && age < 1<<(8*ageBytes) {
			b[mask] |= 1 << r
			b = appendTime(b, age, ageBytes)
		}
	}
	if b[mask] != 0 {
		b = appendTime(b, t.Previous, timeBytes)
	}
	return b
}

// parseRestart reads what appendRestart wrote, and returns the rest.
func (t *Token) parseRestart(b []byte) (rest []byte, ok bool) {
	if len(b) <= timeBytes {
		return nil, false
	}
	t.Restart = timeOf(b[:timeBytes])
	mask, b := b[timeBytes], b[timeBytes+1:]
	if mask == 0 {
		return b, t.Restart != 0
	}
	if len(b) < ageBytes*bits.OnesCount8(mask)+timeBytes {
		return nil, false
	}
	for r := 0; mask != 0; r, mask = r+1, mask>>1 {
		if mask&1 == 0 {
			continue
		}
		t.Before[r], b = t.Now-timeOf(b[:ageBytes]), b[ageBytes:]
		if t.Before[r] <= 0 {
			return nil, false
		}
	}
	t.Previous = timeOf(b[:timeBytes])
	return b[timeBytes:], t.Previous < t.Restart
}

func appendTime(b []byte, at stamp.Time, size int) []byte {
	return binary.LittleEndian.AppendUint64(b, uint64(at))[:len(b)+size]
}

func timeOf(b []byte) stamp.Time {
	var word [8]byte
	copy(word[:], b)
	return stamp.Time(binary.LittleEndian.Uint64(word[:]))
}
