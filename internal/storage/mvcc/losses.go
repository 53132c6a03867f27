package mvcc

import "github.com/waypoint-cache/waypoint/internal/stamp"

// losses records stamps by key hash. On a busy machine most writes are late
// enough to be recorded, and only fills ask. So a stamp is appended to a short
// list, which goes into a map when it is full or somebody asks about its part.
type losses [lossParts]lossPart

const (
	lossParts = 64
	// maxListed bounds a part's list, and the pause that indexing it takes.
	maxListed = 4096
)

type lossPart struct {
	listed  []loss
	indexed map[uint64]stamp.Vector
}

type loss struct {
	// of is the hash, with the region in place of the bits that chose the part.
	of uint64
	at stamp.Time
}

func (l *losses) add(hash uint64, region stamp.Region, at stamp.Time) {
	p := &l[hash%lossParts]
	if p.listed = append(p.listed, loss{hash - hash%lossParts + uint64(region), at}); len(p.listed) >= maxListed {
		p.index()
	}
}

// get returns the highest stamps recorded for hash.
func (l *losses) get(hash uint64) stamp.Vector {
	p := &l[hash%lossParts]
	p.index()
	return p.indexed[hash/lossParts]
}

func (p *lossPart) index() {
	for _, l := range p.listed {
		if p.indexed == nil {
			p.indexed = map[uint64]stamp.Vector{}
		}
		stamps, region := p.indexed[l.of/lossParts], l.of%lossParts
		stamps[region] = max(stamps[region], l.at)
		p.indexed[l.of/lossParts] = stamps
	}
	p.listed = p.listed[:0]
}
