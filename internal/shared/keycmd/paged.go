package keycmd

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// paged is the contents of a large collection. A hash or a set has a tree by name, a list has one
// by place, and a sorted set has its entries both by name and by score.
type paged struct {
	*Runner
	head
	named, ranked tree
}

// head is what the key of a large collection holds. Its stored form never changes: what keyspace.AppendHead gives, and then
// the other numbers as uvarints.
type head struct {
	id uint64
	// revision counts the commands that have changed it, and pages the numbers that it has used.
	revision, pages uint64
	// bytes is the size that its entries would have in one piece.
	entries, bytes uint64
	// A root is zero if it has no such tree.
	namedRoot, rankedRoot uint64
	// After its shard's last loss, its revision has leapt from one number to another. A page with one in between is of a history that was given up.
	leaptFrom, leaptTo uint64
}

// maxEntries is more than MaxCollectionBytes can hold.
const maxEntries = 1<<31 - 1

// Paged reports whether a state is only the head of a large collection.
func (s *State) Paged() bool {
	_, isHead := keyspace.HeadOf(s.Value)
	return isHead && s.Type != String
}

// Bytes returns the size that a value has in one piece.
func (s *State) Bytes() int {
	if s.Paged() {
		h, _ := readHead(s.Value)
		return int(h.bytes)
	}
	return len(s.Value)
}

// entries returns how many a value other than a string has.
func (s *State) entries() int {
	if s.Paged() {
		h, _ := readHead(s.Value)
		return int(h.entries)
	}
	return s.items()
}

// SameCollection reports whether two values are heads of one large collection.
func SameCollection(a, b []byte) bool {
	first, isHead := keyspace.HeadOf(a)
	second, isHeadToo := keyspace.HeadOf(b)
	return isHead && isHeadToo && first == second
}

func readHead(value []byte) (h head, excerpt []byte) {
	h.id, _ = keyspace.HeadOf(value)
	excerpt, _ = readNumbers(value[keyspace.HeadPrefixBytes:], &h.revision, &h.pages, &h.entries, &h.bytes, &h.namedRoot, &h.rankedRoot, &h.leaptFrom, &h.leaptTo)
	h.entries, h.bytes = min(h.entries, maxEntries), min(h.bytes, maxEntries)
	return h, excerpt
}

func (r *Runner) pagedBy(t Type, h head) *paged {
	p := &paged{Runner: r, head: h}
	p.named, p.ranked = tree{p, &p.namedRoot, byHash, Hash}, tree{p, &p.rankedRoot, byScore, t}
	switch t {
	case Set:
		p.named.leaves = Set
	case List:
		p.ranked.order = byPlace
	}
	return p
}

func (p *paged) kind() Type { return p.ranked.leaves }

// spread stores entries as a new large collection. Its pages are long, so that they are few, and a change splits them.
func (r *Runner) spread(c collection) {
	p := r.pagedBy(c.of, head{id: r.call.NewCollection(), revision: 1, entries: uint64(c.n), bytes: uint64(len(c.body))})
	pageBytes := max(r.sizes().Page, len(c.body)/256)
	if c.of != List {
		p.named.plant(node{collection: collection{p.named.leaves, c.n, c.body}}, pageBytes)
	}
	if c.of == List || c.of == SortedSet {
		p.ranked.plant(node{collection: c}, pageBytes)
	}
	r.preparing += workToPageEntry * c.n
	p.storeHead()
}

func (h *head) appendTo(dst []byte) []byte {
	return appendNumbers(keyspace.AppendHead(dst, h.id), h.revision, h.pages, h.entries, h.bytes, h.namedRoot, h.rankedRoot, h.leaptFrom, h.leaptTo)
}

// mayOwn reports whether a page of some revision may be its own.
func (h *head) mayOwn(revision uint64) bool {
	return revision <= h.revision && (revision <= h.leaptFrom || revision >= h.leaptTo)
}

func (p *paged) storeHead() {
	if p.bytes+binary.MaxVarintLen32 > MaxCollectionBytes {
		p.breakWith(errLargeCollection)
	}
	p.store(p.kind(), p.appendTo(make([]byte, 0, 32)))
}

// change has the pages that a function writes make up the next revision.
func (p *paged) change(write func()) {
	if lostAt := uint64(p.call.LostAt); lostAt > p.revision {
		p.leaptFrom, p.leaptTo, p.revision = p.revision, lostAt, lostAt
	}
	p.revision++
	switch write(); {
	case p.entries == 0:
		p.remove()
	case p.bytes < uint64(p.sizes().Large/4):
		p.join(p.whole())
	default:
		p.storeHead()
	}
}

// resize notes that a leaf has been replaced, in one of its trees.
func (p *paged) resize(old collection, parts ...collection) {
	p.entries, p.bytes = p.entries-uint64(old.n), p.bytes-uint64(len(old.body))
	for _, part := range parts {
		p.entries, p.bytes = p.entries+uint64(part.n), p.bytes+uint64(len(part.body))
	}
}

func (p *paged) size() int { return int(p.entries) }

func (p *paged) whole() collection {
	if p.bytes > MaxValueBytes {
		p.breakWith(errLargeRange)
	}
	if p.rankedRoot != 0 {
		return p.slice(0, p.size())
	}
	all, _ := p.scan(0, p.size()+1, MaxValueBytes+1)
	if all.n != p.size() {
		p.breakWith(ErrTorn)
	}
	return all
}

func (p *paged) leafOf(name []byte) path { return p.named.find(target{key: hashKey(hashOf(name))}) }

func (p *paged) lookUp(names [][]byte, step int) []*entry {
	entries, distinct, _ := nameEntries(names, step)
	for i := range distinct {
		leaf := p.leafOf(distinct[i].name).leaf
		distinct[i] = *leaf.find(distinct[i].name)
	}
	return entries
}

func (p *paged) save(entries ...*entry) {
	for _, e := range entries {
		if e.dirty {
			p.change(func() {
				for _, e := range entries {
					p.saveOne(e)
				}
			})
			return
		}
	}
}

func (p *paged) saveOne(e *entry) {
	if !e.dirty {
		return
	}
	e.dirty = false
	at := p.leafOf(e.name)
	old := at.leaf.find(e.name)
	if !old.present && !e.present {
		return
	}
	parts := at.leaf.withOne(e)
	p.resize(at.leaf.collection, parts...)
	if p.named.replace(at, parts...); p.kind() == SortedSet {
		p.reorder(old, e)
	}
}

// reorder moves a member in the tree by score. Within one leaf, that changes no count.
func (p *paged) reorder(old, e *entry) {
	placeOf := func(e *entry) path { return p.ranked.find(target{key: scoreKey(e.name, e.value)}) }
	var to path
	if e.present {
		to = placeOf(e)
	}
	if old.present {
		if from := placeOf(old); from.leaf.number != to.leaf.number {
			p.ranked.replace(from, from.leaf.withOne(&entry{name: e.name})...)
			if e.present {
				to = placeOf(e)
			}
		}
	}
	if e.present {
		p.ranked.replace(to, to.leaf.withOne(e)...)
	}
}

// withOne is with, for an entry that may have been looked up elsewhere.
func (c *collection) withOne(e *entry) []collection {
	own := c.find(e.name)
	own.value, own.present, own.dirty = e.value, e.present, true
	return c.with(own)
}

func (p *paged) slice(from, to int) collection {
	c, fits := p.gather(from, to, MaxValueBytes)
	if !fits {
		p.breakWith(errLargeRange)
	}
	return c
}

// roomFor returns about what so many entries take, up to some size.
func (p *paged) roomFor(entries, most int) []byte {
	mean := int(p.bytes/max(p.entries, 1)) + 1
	return make([]byte, 0, max(min(min(entries, most/mean)*mean, int(p.bytes)), 0)+mean)
}

// gather is slice, but gives up past some size.
func (p *paged) gather(from, to, most int) (c collection, fits bool) {
	if c.of = p.kind(); from >= to {
		return c, true
	}
	c.body = p.roomFor(to-from, most)
	p.ranked.walk(target{rank: from}, func(leaf collection, first int) bool {
		_, within, _ := leaf.split(max(from-first, 0), to-first)
		c.n, c.body = c.n+within.n, append(c.body, within.body...)
		return first+leaf.n < to && len(c.body) <= most
	})
	if len(c.body) <= most && c.n != to-from {
		p.breakWith(ErrTorn)
	}
	return c, len(c.body) <= most
}

func (p *paged) piece(rank int) (leaf collection, first int) {
	at := p.ranked.find(target{rank: rank})
	if rank >= at.first+at.leaf.n {
		p.breakWith(ErrTorn)
	}
	return at.leaf.collection, at.first
}

func (p *paged) splice(from, to int, with collection) {
	if !p.keepsOnly(from, to, with) {
		p.change(func() { p.spliceLeaves(from, to, with) })
	}
}

// keepsOnly reports whether it has built anew what a long range leaves, since that is little.
func (p *paged) keepsOnly(from, to int, with collection) bool {
	sizes, left := p.sizes(), p.size()-(to-from)
	if left > 0 && (to-from <= sizes.Many || left*int(p.bytes/p.entries) > 2*sizes.Whole) {
		return false
	}
	before, fits := p.gather(0, from, sizes.Whole)
	after, fitsToo := p.gather(to, p.size(), sizes.Whole-len(before.body))
	if fits && fitsToo {
		p.join(before, with, after)
	}
	return fits && fitsToo
}

func (p *paged) spliceLeaves(from, to int, with collection) {
	for more := true; more && p.broken == nil; with = (collection{}) {
		at := p.ranked.find(target{rank: from})
		before, gone, after := at.leaf.split(from-at.first, to-at.first)
		if gone.n == 0 && to > from {
			p.breakWith(ErrTorn)
		}
		p.resize(gone, with)
		p.ranked.replace(at, before, with, after)
		for member := range gone.all {
			if p.kind() == SortedSet {
				named := p.leafOf(member)
				p.named.replace(named, named.leaf.withOne(&entry{name: member})...)
			}
		}
		from, to, more = from+with.n, to+with.n-gone.n, from+gone.n < to
	}
}

func (p *paged) rankOf(member []byte) (rank int, found bool) {
	e := find(p, member)
	if !e.present {
		return 0, false
	}
	at := p.ranked.find(target{key: scoreKey(member, e.value)})
	if rank, found = at.leaf.rankOf(member); !found {
		p.breakWith(ErrTorn)
	}
	return at.first + rank, found
}

func (p *paged) below(order uint64) int {
	at := p.ranked.find(target{key: binary.BigEndian.AppendUint64(nil, order)})
	return at.first + at.leaf.below(order)
}

func (p *paged) popRandom(count int, random *rand.Rand) collection {
	taken := collection{of: Set}
	if count == 0 {
		return taken
	}
	p.change(func() {
		for taken.n < count && p.entries > 0 && p.broken == nil {
			at := p.named.find(target{key: hashKey(random.Uint64N(1 << hashBits))})
			rank := random.IntN(max(at.leaf.n, 1))
			before, one, after := at.leaf.split(rank, rank+1)
			taken.n, taken.body = taken.n+1, append(taken.body, one.body...)
			p.resize(one)
			p.named.replace(at, before, after)
		}
	})
	return taken
}

// scan returns whole leaves from a hash on, until it has so many entries or bytes. The next cursor is zero at the end.
func (p *paged) scan(cursor uint64, count, bytes int) (c collection, next uint64) {
	c.of = p.kind()
	if cursor >= 1<<hashBits {
		return c, 0
	}
	c.body = p.roomFor(count, bytes)
	ended := p.named.walk(target{key: hashKey(cursor)}, func(leaf collection, _ int) bool {
		if c.n >= count || len(c.body) >= bytes {
			next = 1 << hashBits
			for name := range leaf.all {
				next = min(next, hashOf(name))
			}
			return false
		}
		if c.n > 0 || cursor == 0 {
			c.n, c.body = c.n+leaf.n, append(c.body, leaf.body...)
			return true
		}
		for name, value := range leaf.all {
			if hashOf(name) >= cursor {
				c.add(name, value)
			}
		}
		return true
	})
	if ended {
		return c, 0
	}
	return c, next
}
