package node

import (
	"cmp"
	"math"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A set is dated by this region's clock, and another region's may be far behind that: it was cut off, and
// missed a leap. Its later rows may then seem to be earlier. So from a leap until that region is heard
// again, a set counts as begun where its cut stands.

// hearing tells which regions' clocks may be behind.
type hearing struct {
	// now and mono are those of the last tick.
	now, mono stamp.Time
	// began is when it first had cluster time, and parted has a bit for each region that it has not
	// heard since that or a leap.
	began  stamp.Time
	parted uint8
}

func (h *hearing) tick(env *replica.Env, home stamp.Region, agreed bool) {
	leapt := env.Now-h.now > env.Mono-h.mono+idLead
	h.now, h.mono = env.Now, env.Mono
	if h.began == 0 && agreed {
		h.began = env.Now
	}
	if leapt || h.began == env.Now {
		h.parted = math.MaxUint8
	}
	for r, cut := range &env.Cut {
		r := stamp.Region(r)
		if r == home || cut >= env.Now-idLead || !env.Map.Live(r) || env.Sealed&(1<<r) != 0 {
			h.parted &^= 1 << r
		}
	}
}

// partedAt returns the earliest cut of the regions whose clocks may be far behind, or zero if there is none.
func (h *hearing) partedAt(env *replica.Env) (at stamp.Time) {
	for r, cut := range &env.Cut {
		if h.parted&(1<<r) != 0 && cut != 0 {
			at = min(cmp.Or(at, cut), cut)
		}
	}
	return at
}
