package replica

import (
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// leases lets one of the clients that miss a key load it, while the others ask
// again. They only spare the database: no promise depends on them, so they are
// neither replicated nor journalled.
type leases struct {
	// Keys are known by their hashes. Every lease of older lapses by turnAt, or is moved to newer then.
	newer, older map[uint64]loadLease
	turnAt       stamp.Time
}

type loadLease struct {
	loader       uint64
	began, until stamp.Time
	// missed is the version that the loader's miss saw. Its fill cannot answer a
	// miss that has seen a higher one.
	missed stamp.Version
	// failures counts the key's loaders that gave it up. A failed load is noted in the cache, which
	// ends its lease, so the count outlasts that.
	failures   int
	lastFailed uint64
}

// termAfter returns the term of a lease that has been held for so long. The more a second load would
// cost, the longer a pause its holder is allowed.
func termAfter(held stamp.Time) stamp.Time { return min(max(held, leaseTerm), 4*leaseTerm) }

// givesTurn reports whether a loader that has missed should load the key.
//
// Loads that overlap cancel each other if their bytes differ, and each then prompts another. So
// after a clash there is one load at a time. No lease ends early, and the lowest of the regions
// that clashed loads first. The others wait for its fill, in case it still has callers.
func (s *reads) givesTurn(hash, loader uint64, missed stamp.Version, clash mvcc.Clash) bool {
	if missed == mvcc.MissOfDecided { // no fill would be shown, so none is worth waiting for
		return true
	}
	// Its load may be slower than the one that was timed. One term is for its last lease to
	// lapse, and one for its fill's way here.
	last := clash.Filled.Max()
	turnAt := last + min(2*clash.Took, longestLoad) + termAfter(2*clash.Took) + leaseTerm
	for _, filled := range clash.Filled[:s.home] {
		if filled > last-clash.Took && s.env.Now < turnAt {
			return false
		}
	}
	return s.leases.acquire(hash, loader, missed, clash != mvcc.Clash{}, s.env.Mono)
}

func (ls *leases) find(hash uint64, now stamp.Time) loadLease {
	l, ok := ls.newer[hash]
	if !ok {
		l = ls.older[hash]
	}
	if l.until <= now {
		return loadLease{}
	}
	return l
}

func (ls *leases) put(hash uint64, l loadLease) {
	if ls.newer == nil {
		ls.newer = map[uint64]loadLease{}
	}
	if _, has := ls.newer[hash]; has || len(ls.newer) < maxLeases {
		ls.newer[hash] = l
	}
}

// acquire reports whether the loader should load the key. It may ask more than once.
func (ls *leases) acquire(hash, loader uint64, missed stamp.Version, clashed bool, now stamp.Time) bool {
	l := ls.find(hash, now)
	switch {
	case l.failures >= maxFailures:
		return true
	case l.missed.Less(missed) && (!clashed || l.loader == 0):
		l.missed = missed
	case l.loader == loader:
		return true
	case l.loader != 0:
		return false
	}
	l.loader, l.began, l.until = loader, now, now+leaseTerm
	ls.put(hash, l)
	return true
}

// renew gives the loader's lease, if it has one, another term.
func (ls *leases) renew(hash, loader uint64, now stamp.Time) {
	if l := ls.find(hash, now); l.loader == loader {
		l.until = now + termAfter(now-l.began)
		ls.put(hash, l)
	}
}

// release counts a load that cached nothing, and ends its lease unless another loader has that by now.
func (ls *leases) release(hash, loader uint64, now stamp.Time) {
	l := ls.find(hash, now)
	if l.lastFailed != loader {
		l.lastFailed, l.failures = loader, l.failures+1
	}
	if l.loader == loader || l.loader == 0 {
		l.loader, l.until = 0, now+leaseTerm
	}
	ls.put(hash, l)
}

// end frees a key's lease, whose miss has been answered with no higher version.
func (ls *leases) end(hash uint64) {
	for _, some := range []map[uint64]loadLease{ls.newer, ls.older} {
		if l, ok := some[hash]; ok {
			l.loader = 0
			some[hash] = l
		}
	}
}

// expire frees the leases that have lapsed, a term's at a time.
func (ls *leases) expire(now stamp.Time) {
	if now < ls.turnAt {
		return
	}
	oldest := ls.older
	*ls = leases{older: ls.newer, turnAt: now + leaseTerm}
	for hash, l := range oldest {
		if _, replaced := ls.older[hash]; !replaced && l.until > now {
			ls.put(hash, l)
		}
	}
}
