package versions

import (
	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// A fill takes a version just above the one that its miss saw, so every higher
// write beats it. That leaves a write that the miss did not see and that is
// lower still, because its writer's clock was behind or its ID was old. Such a
// write spoils the fill, and the seat that notices withdraws the fill.
type fills struct {
	anyFill bool
	// losers records, by key hash, writes that settled under a version with no
	// value: a fill that is still on its way may not have seen them. The
	// younger generation comes first.
	losers [2]map[uint64]stamp.Vector
}

// FillVersion returns the version for a fill whose miss saw the version seen.
// Different fills of one miss get different versions, so that replicas agree on
// one, and each leaves the next version free for its withdrawal.
func FillVersion(seen stamp.Version, value []byte, expires stamp.Time) stamp.Version {
	step := 1 + 2*((xxhash.Sum64(value)+uint64(expires))%(1<<24))
	v := stamp.Version{Time: seen.Time, Rand: seen.Rand + step}
	if v.Rand < seen.Rand {
		v.Time++
	}
	return v
}

// Spoiled returns the version of a fill that e, just added, shows to be unsafe:
// e itself, or one that beats e without having seen it.
func (s *Store) Spoiled(e *Entry) (stamp.Version, bool) {
	if !s.anyFill {
		return stamp.Version{}, false
	}
	if e.Flags&Filled != 0 {
		for _, generation := range s.losers {
			if lost, ok := generation[e.Hash]; ok && !e.Seen.Covers(&lost) {
				return e.Version, true
			}
		}
		for other := range s.chains[e.Hash].all(e.Key) {
			if spoils(other, e) {
				return e.Version, true
			}
		}
		return stamp.Version{}, false
	}
	top, fill := s.Find(e.Hash, e.Key, &Everything)
	if top.Flags&Filled == 0 || !e.Version.Less(top.Version) {
		return stamp.Version{}, false
	}
	return top.Version, fill == nil || spoils(e, fill)
}

func spoils(write, fill *Entry) bool {
	return write.Flags&Filled == 0 && write.Version.Less(fill.Version) && write.Safe > fill.Seen[write.Origin]
}

func (s *Store) noteLoser(e *Entry, winner *Record) {
	if e.Flags&Filled != 0 || winner.Flags&Filled == 0 && Live(winner, s.Horizon.Max()+stamp.Second) {
		return
	}
	if s.losers[0] == nil {
		s.losers[0] = map[uint64]stamp.Vector{}
	}
	lost := s.losers[0][e.Hash]
	lost.Raise(e.Origin, e.Safe)
	s.losers[0][e.Hash] = lost
}

// ForgetLosers ages the record of lost writes. Calls must be at least as far
// apart as a miss and its fill may be.
func (s *Store) ForgetLosers() { s.losers[0], s.losers[1] = nil, s.losers[0] }
