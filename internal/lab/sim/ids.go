package sim

import (
	"fmt"
	"math"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// idMix has the shares of writes, in percent, that follow a fallback to the database, and
// whose IDs lead the clock by nearly as much as they may.
type idMix struct{ fallbacks, leading int }

func newIDMix(d dice) idMix {
	return idMix{fallbacks: pick(d, 0, 0, 10), leading: pick(d, 0, 0, 15)}
}

// sometimes is percent that leaves the dice alone for a share of zero.
func (w *world) sometimes(share int) bool { return share != 0 && w.percent(share) }

// chooseID gives most writes an ID, and may first mark the session as a fallback does.
func (c *client) chooseID(op *node.Op) {
	w := c.w
	if op.Plain || !w.percent(90) {
		return
	}
	op.ID = stamp.Version{Time: w.now + w.offset, Rand: w.Uint64()}
	if w.percent(w.oddIDs) {
		op.ID.Time += pick(w.dice, -w.spread(ms, 300*ms), w.spread(ms, 300*ms))
	} else if !w.gentle() && w.sometimes(w.ids.leading) {
		op.ID.Time += w.between(50*ms, 240*ms)
	}
	if w.sometimes(w.ids.fallbacks) {
		w.fallBack(&c.session)
	}
}

// fallBack marks a session as having been given a row by the database. The row is of none
// of the run's keys, so their reads are judged as before.
func (w *world) fallBack(s *session) {
	free := uint64(math.MaxUint64)
	for _, k := range w.keys {
		marked, _ := token.Parse([]byte(token.BypassOf(k.name)))
		free &^= marked.Bypass.Keys
	}
	w.count("fallbacks")
	s.token += fmt.Sprintf(".db-%016x", free&-free)
}
