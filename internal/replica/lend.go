package replica

import (
	"github.com/waypoint-cache/waypoint/internal/experiment"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

// lending lets entry servers keep copies. Within a term, the seat lists every
// change to a key that it has lent, so a copy that no list names is good up to
// the watermark that came with the last list.
type lending struct {
	term      uint64
	termBegan stamp.Time
	// lent has a bit for each key lent in this term, and some for others.
	lent    [1024]uint64
	changed []uint64
}

const (
	termLength = 2 * stamp.Second
	maxChanged = 8192
	maxNamed   = 256
)

func (s *Seat) endTerm() { s.term = 0 }

func (s *Seat) noteChange(hash uint64) {
	if s.term != 0 && s.lent[hash>>6%1024]&(1<<(hash%64)) != 0 {
		if s.changed = append(s.changed, hash); len(s.changed) > maxChanged {
			s.endTerm()
		}
	}
}

// lend adds to a read's reply what the entry server needs to keep copies.
func (s *Seat) lend(req *wire.Request, reply *wire.Reply) {
	if s.gap.Open() || s.lossy != 0 || s.env.Sealed != 0 {
		s.endTerm()
		return
	}
	reply.Loan.Good = true
	if experiment.Copies < 2 {
		return
	}
	if s.term == 0 || s.env.Mono-s.termBegan > termLength {
		s.term, s.termBegan, s.changed = s.env.Rand.Uint64()>>16|1, s.env.Mono, s.changed[:0]
		clear(s.lent[:])
	}
	loan := &reply.Loan
	loan.Term, loan.Watermark, loan.Through = s.term, s.watermark, uint64(len(s.changed))
	if loan.Since = loan.Through; req.Term == s.term && loan.Through-req.Since <= maxNamed {
		loan.Since, loan.Changed = req.Since, s.changed[req.Since:]
	}
}

// lendKey promises to name the key when it next changes.
func (s *Seat) lendKey(hash uint64) { s.lent[hash>>6%1024] |= 1 << (hash % 64) }
