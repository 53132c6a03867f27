package topology

import (
	"iter"
	"math/bits"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// RegionsIn yields the regions that have a bit in mask.
func RegionsIn(mask uint8) iter.Seq[stamp.Region] {
	return func(yield func(stamp.Region) bool) {
		for mask != 0 && yield(stamp.Region(bits.TrailingZeros8(mask))) {
			mask &= mask - 1
		}
	}
}
