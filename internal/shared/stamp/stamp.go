// Package stamp defines cluster time, the per-region vectors built from it,
// and the versions that order writes to one key.
package stamp

import (
	"math"
	"math/bits"
	"time"
)

// Time is cluster time in Unix microseconds. Differences are Times too.
type Time int64

// Common spans of Time.
const (
	Millisecond Time = 1000
	Second           = 1000 * Millisecond
	// Never is later than any real time, and safe to add a span to.
	Never Time = math.MaxInt64 / 4
)

// Of converts a wall-clock reading.
func Of(t time.Time) Time { return Time(t.UnixMicro()) }

// Span converts a duration.
func Span(d time.Duration) Time { return Time(d.Microseconds()) }

// Duration converts a span.
func (t Time) Duration() time.Duration { return time.Duration(t) * time.Microsecond }

// Region is a region's index in a Vector.
type Region uint8

// MaxRegions is the most regions a cluster can have at once.
const MaxRegions = 8

// Vector holds one time per region.
type Vector [MaxRegions]Time

// Covers reports whether every entry of v is at least that of o.
func (v *Vector) Covers(o *Vector) bool {
	var short Time
	for r := range v {
		short |= v[r] - o[r]
	}
	return short >= 0
}

// Merge raises each entry of v to that of o.
func (v *Vector) Merge(o *Vector) {
	for r := range v {
		v[r] = max(v[r], o[r])
	}
}

// Limit lowers each entry of v to that of o.
func (v *Vector) Limit(o *Vector) {
	for r := range v {
		v[r] = min(v[r], o[r])
	}
}

// Raise lifts one entry to at least t.
func (v *Vector) Raise(r Region, t Time) { v[r] = max(v[r], t) }

// Max returns the highest entry.
func (v *Vector) Max() Time {
	var m Time
	for _, t := range v {
		m = max(m, t)
	}
	return m
}

// Version orders the writes to one key: the highest wins. Copies of one write
// share a Version.
type Version struct {
	Time Time
	Rand uint64
}

// Less reports whether v loses to o.
func (v Version) Less(o Version) bool {
	return v.Time < o.Time || v.Time == o.Time && v.Rand < o.Rand
}

// Plus returns the version that lies n above v.
func (v Version) Plus(n uint64) Version {
	sum, carry := bits.Add64(v.Rand, n, 0)
	return Version{Time: v.Time + Time(carry), Rand: sum}
}

// Minus returns the version that lies n below v.
func (v Version) Minus(n uint64) Version {
	difference, borrow := bits.Sub64(v.Rand, n, 0)
	return Version{Time: v.Time - Time(borrow), Rand: difference}
}
