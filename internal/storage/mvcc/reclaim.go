package mvcc

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Reclaimer gives memory back from all the stores of a node. It frees what has
// expired or lapsed, then evicts if asked to, and moves tombstones to disk.
type Reclaimer struct {
	// Expirations counts the values that it has freed because they had expired.
	Expirations uint64

	space *scratch.Space
	// turn is the store at which the last call ran out of time.
	turn    int
	buffer  []byte
	evictor *evictor
	recent  recentBytes
}

// NewReclaimer returns a Reclaimer that archives in space. Only one that evicts
// keeps count of reads.
func NewReclaimer(space *scratch.Space, evicts bool) *Reclaimer {
	r := &Reclaimer{space: space}
	if evicts {
		r.evictor = new(evictor)
		r.evictor.frequency.fit(0, 0)
	}
	return r
}

// Evicts reports whether r drops values for room. A nil r does not.
func (r *Reclaimer) Evicts() bool { return r != nil && r.evictor != nil }

// Touch counts a read of a key, whether or not it found a value. A nil r counts nothing.
func (r *Reclaimer) Touch(hash uint64) {
	if r.Evicts() {
		r.evictor.frequency.touch(hash)
	}
}

// Bytes returns the memory that counting reads takes.
func (r *Reclaimer) Bytes() int64 {
	if r.evictor == nil {
		return 0
	}
	return r.evictor.frequency.bytes()
}

// Goal is what Reclaim should achieve.
type Goal struct {
	// TombstoneBytes is how much of memory tombstones may take.
	TombstoneBytes int64
	// Excess is how much memory to free by evicting, if nothing else frees it.
	Excess int64
}

// Outcome is what Reclaim did.
type Outcome struct {
	Evicted int
	// More says that it ran out of time, and should be called again soon.
	More bool
	// Expiring says that it did so while it expired and purged.
	Expiring bool
	// Err says that the disk took no more, so that tombstones stay in memory.
	Err error
}

// arenaBytes returns the size of the stores' arenas, which are few.
func arenaBytes(stores []*Store) int64 {
	arenas := make(slab.Arenas, 0, 8)
	for _, s := range stores {
		if a := s.settled.Arena(); !slices.Contains(arenas, a) {
			arenas = append(arenas, a)
		}
	}
	return arenas.Bytes()
}

// Reclaim takes one step towards the goal.
func (r *Reclaimer) Reclaim(stores []*Store, goal Goal) (out Outcome) {
	out.More = !r.inTurn(stores, func(s *Store, budget int) int { return s.purge(s.expire(budget, &r.buffer, &r.Expirations), &r.buffer) })
	out.Expiring = out.More
	keys, dead := sizesOf(stores)
	if r.evictor != nil && keys > 0 {
		r.evictor.frequency.fit(keys, arenaBytes(stores))
		// Values are evicted only once all that has expired is gone.
		if excess := goal.Excess - max(dead-goal.TombstoneBytes, 0); excess > 0 && !out.More {
			out.Evicted = r.evictor.evict(stores, keys, excess, reclaimBudget)
			_, dead = sizesOf(stores)
			out.More = out.Evicted > 0
		}
	}
	if dead <= goal.TombstoneBytes && r.space.Bytes() == 0 {
		return out
	}
	// The stores with the most go first, since larger runs need fewer merges.
	mean := dead / int64(max(len(stores), 1))
	done := r.inTurn(stores, func(s *Store, budget int) int {
		if dead > goal.TombstoneBytes && s.archivableBytes() >= mean && out.Err == nil {
			before := s.dead
			var freed int64
			freed, out.Err = s.archiveSome(r.space, &r.buffer, &r.recent)
			dead, budget = dead-freed, budget-changeCost*(before-s.dead)
		}
		if out.Err == nil {
			var read int
			read, out.Err = s.archive.Merge(budget / changeCost)
			budget -= changeCost * read
		}
		return budget
	})
	out.More = out.More || !done
	return out
}

// Expire takes one step of freeing expired values alone, and reports whether more are due.
func (r *Reclaimer) Expire(stores []*Store) (more bool) {
	return !r.inTurn(stores, func(s *Store, budget int) int { return s.expire(budget, &r.buffer, &r.Expirations) })
}

// inTurn has each store spend from one budget, and reports whether that sufficed.
func (r *Reclaimer) inTurn(stores []*Store, work func(s *Store, budget int) (left int)) bool {
	budget := reclaimBudget
	for range stores {
		r.turn = (r.turn + 1) % len(stores)
		budget = work(stores[r.turn], budget)
		if budget <= 0 {
			return false
		}
	}
	return true
}

func sizesOf(stores []*Store) (keys int, deadBytes int64) {
	for _, s := range stores {
		keys, deadBytes = keys+s.settled.Len(), deadBytes+s.archivableBytes()
	}
	return keys, deadBytes
}
