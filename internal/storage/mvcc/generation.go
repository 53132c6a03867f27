package mvcc

import "github.com/waypoint-cache/waypoint/internal/stamp"

// generation holds the stamps of the losers of one period, by key hash.
type generation struct {
	losses losses
	// erasures keeps each key's highest delete or expiring write apart. A miss can
	// see it without covering its stamps, and it is no rival to that miss's fill.
	erasures map[uint64]erasure
}

type erasure struct {
	version stamp.Version
	stamps  stamp.Vector
}

func (g *generation) add(hash uint64, stamps stamp.Vector) {
	for r, t := range stamps {
		if t != 0 {
			g.losses.add(hash, stamp.Region(r), t)
		}
	}
}

func (g *generation) addErasure(hash uint64, e erasure) {
	switch held := g.erasures[hash]; {
	case e.version.Less(held.version):
		g.add(hash, e.stamps)
		return
	case e.version == held.version:
		e.stamps.Merge(&held.stamps)
	default:
		g.add(hash, held.stamps)
	}
	g.erasures[hash] = e
}

// rivals returns the highest stamps of a key's losers, but for the one that fill
// follows. A nil g has none.
func (g *generation) rivals(hash uint64, fill *Record) stamp.Vector {
	if g == nil {
		return stamp.Vector{}
	}
	stamps := g.losses.get(hash)
	if e, ok := g.erasures[hash]; ok && !follows(fill, e.version) {
		stamps.Merge(&e.stamps)
	}
	return stamps
}
