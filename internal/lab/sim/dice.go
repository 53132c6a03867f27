package sim

import (
	"math"
	"math/rand/v2"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const (
	ms     = stamp.Millisecond
	second = stamp.Second
)

// dice is a run's only source of chance.
type dice struct{ *rand.Rand }

func (d dice) percent(p int) bool { return d.IntN(100) < p }

// between returns a span from lo to hi, both included.
func (d dice) between(lo, hi stamp.Time) stamp.Time { return lo + stamp.Time(d.Int64N(int64(hi-lo+1))) }

// spread returns a span from lo to hi, with each order of magnitude as likely.
func (d dice) spread(lo, hi stamp.Time) stamp.Time {
	// Integer steps, so that a seed means the same on every processor.
	doublings := math.Ilogb(float64(hi / lo))
	lo <<= d.IntN(doublings + 1)
	return d.between(lo, min(2*lo, hi))
}

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }
