// Package archive keeps one shard's tombstones on disk until they may be purged.
//
// A tombstone must outlive every late copy of the writes that it beats: a minute,
// or as long as a replica is away. It is seldom asked for meanwhile. So tombstones
// are written in sorted runs, which are merged in tiers as in an LSM tree, and
// memory holds 144 bytes for each page. A key may be in several runs at once.
// Package spill keeps the oldest part of its index in the same way.
//
// Nothing here is safe for concurrent use, and the same calls always give the
// same results, but for the order of scattered keys.
package archive

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// Rules is what an Archive needs to know of the records in it.
type Rules interface {
	// Hash returns the hash of a key, by which records are ordered and found.
	Hash(key []byte) uint64
	// Join returns one record that stands for two of one key. It may alias them.
	Join(a, b table.Record) table.Record
	// Lapse returns the time after which a record is not needed.
	Lapse(r *table.Record) stamp.Time
}

// Archive is a set of runs.
type Archive struct {
	space *scratch.Space
	rules Rules
	// scatters says that records are in the order of the space's secret hash, if it has one.
	scatters bool
	runs     []*run
	// all covers every run.
	all Bounds
	// purged is the time before which records have lapsed.
	purged  stamp.Time
	merging *merge
	// directory is a buffer for Find.
	directory []byte
}

// New returns an empty Archive.
func New(rules Rules) *Archive { return &Archive{rules: rules} }

// NewScattered is New for keys that clients choose. Any number of them may have one Hash, and
// would then be read together. Its cursors say nothing of Hash.
func NewScattered(rules Rules) *Archive { return &Archive{rules: rules, scatters: true} }

// positionOf needs the space. Hash is asked only if that has no secret.
func (a *Archive) positionOf(key []byte, hash func([]byte) uint64) position {
	if a.scatters {
		if secret, has := a.space.SecretHash(key); has {
			return positionOf(secret)
		}
	}
	return positionOf(hash(key))
}

// Lapse returns a time after which none of the tombstones is needed.
func (a *Archive) Lapse() stamp.Time { return a.all.Lapse }

// Empty reports whether the archive has no tombstone.
func (a *Archive) Empty() bool { return len(a.runs) == 0 }

// Bytes returns the disk that the runs take.
func (a *Archive) Bytes() (bytes int64) {
	for _, r := range a.runs {
		bytes += int64(len(r.pages)) * scratch.PageBytes
	}
	return bytes
}

// Add writes tombstones as a new run. Bounds need not cover their versions or lapses. It
// sorts them in place. After an error none of them is in the archive. Every call must give
// the same space.
func (a *Archive) Add(space *scratch.Space, items []Item, bounds Bounds) error {
	a.space = space
	for i := range items {
		items[i].at = a.positionOf(items[i].Key, a.rules.Hash)
	}
	slices.SortFunc(items, compareItems)
	r := &run{Bounds: bounds}
	for i := range items {
		r.merge(&Bounds{Version: items[i].Version, Lapse: a.rules.Lapse(&items[i].Record)})
	}
	if err := r.add(a.space, items); err != nil {
		r.free(a.space)
		return err
	}
	a.runs = append(a.runs, r)
	a.all.merge(&r.Bounds)
	return nil
}

// Find visits the tombstones of key in the runs whose bounds matter to the caller.
// Matters must hold for any bounds above some for which it holds.
func (a *Archive) Find(hash uint64, key []byte, matters func(*Bounds) bool, visit func(table.Record)) {
	if a.Empty() || !matters(&a.all) {
		return
	}
	at := a.positionOf(key, func([]byte) uint64 { return hash })
	for _, r := range a.runs {
		if !matters(&r.Bounds) {
			continue
		}
		for pages := r.from(at); len(pages) > 0 && pages[0].first <= at; pages = pages[1:] {
			pages[0].find(a.space, &a.directory, at, key, visit)
		}
	}
}

// Scan returns the tombstones of a few pages, one for each key, and the cursor to
// go on from. A scan starts at zero and is over when End comes back. It returns
// every key that is in the archive throughout.
func (a *Archive) Scan(cursor uint64) (items []Item, next uint64) {
	items, end := a.read(a.runs, position(cursor))
	return items, uint64(end)
}

// read returns the items of some runs from one position up to another.
func (a *Archive) read(runs []*run, from position) (items []Item, end position) {
	// stride is how many pages of the densest run are read.
	const stride = 4
	end = End
	for _, r := range runs {
		if pages := r.from(from + 1); len(pages) > stride {
			end = min(end, pages[stride].first)
		}
	}
	for _, r := range runs {
		for _, p := range r.from(from) {
			if p.first >= end {
				break
			}
			p.each(a.space, func(key []byte, r table.Record) {
				if at := a.positionOf(key, a.rules.Hash); at >= from && at < end {
					items = append(items, Item{key, r, at})
				}
			})
		}
	}
	slices.SortFunc(items, compareItems)
	joined := items[:0]
	for _, item := range items {
		if last := len(joined) - 1; last >= 0 && compareItems(joined[last], item) == 0 {
			joined[last].Record = a.rules.Join(joined[last].Record, item.Record)
		} else {
			joined = append(joined, item)
		}
	}
	return joined, end
}

// Purge frees the runs whose tombstones have all lapsed before a time. Lapsed
// tombstones of other runs go when those are merged.
func (a *Archive) Purge(before stamp.Time) {
	if before <= a.purged {
		return
	}
	a.purged = before
	if before > a.all.Lapse {
		a.abandonMerge()
	}
	a.drop(func(r *run) bool { return r.Lapse < before })
}

// Clear empties the archive.
func (a *Archive) Clear() {
	a.abandonMerge()
	a.drop(func(*run) bool { return true })
	a.purged = 0
}

func (a *Archive) drop(unwanted func(*run) bool) {
	a.all = Bounds{}
	a.runs = slices.DeleteFunc(a.runs, func(r *run) bool {
		if unwanted(r) {
			r.free(a.space)
			return true
		}
		a.all.merge(&r.Bounds)
		return false
	})
}
