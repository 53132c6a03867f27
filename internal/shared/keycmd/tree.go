package keycmd

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A tree is a B+ tree of pages. A page keeps its number as it changes, so a change writes one leaf,
// and only those pages above it whose counts or links differ.
//
// The stored form never changes. A page is its level, its collection's revision when it was written, and its
// number of entries, as uvarints, and then the entries of a collection. Above the leaves, at level zero, each entry is a link:
// the least key that its child may have, which is ignored in the first, and then the child's number and count as uvarints.
type tree struct {
	*paged
	root  *uint64
	order order
	// leaves is the type of their entries.
	leaves Type
}

// order says what the keys of a tree are.
type order uint8

const (
	// byHash has the hashes of names. A leaf's entries are in no order, and the counts are zero.
	byHash order = iota
	// byScore has scores followed by members.
	byScore
	// byPlace has only counts.
	byPlace
)

// hashBits is few enough for a client that takes a cursor for a double.
const hashBits = 40

func hashOf(name []byte) uint64 { return xxhash.Sum64(name) >> (64 - hashBits) }

func hashKey(hash uint64) []byte { return binary.BigEndian.AppendUint64(nil, hash<<(64-hashBits)) }

func scoreKey(member, value []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, scoreBytes+len(member)), orderOf(scoreOf(value))), member...)
}

func (t *tree) keyOf(name, value []byte) []byte {
	switch t.order {
	case byHash:
		return hashKey(hashOf(name))
	case byScore:
		return scoreKey(name, value)
	}
	return nil
}

// node is a page.
type node struct {
	collection
	number, level uint64
}

// link is an entry of a page that is no leaf, from one offset to another.
type link struct {
	least    []byte
	child    uint64
	count    int
	from, to int
}

func (n *node) linkAt(at int) link {
	least, value, next := n.entryAt(at)
	child, size := binary.Uvarint(value)
	count, _ := binary.Uvarint(value[max(size, 0):])
	return link{least, child, int(min(count, maxEntries)), at, next}
}

const anyLevel = 1 << 6

// load returns an empty leaf if the call is broken.
func (t *tree) load(number, level uint64) node {
	var revision, count uint64
	n := node{collection: collection{of: t.leaves}, number: number}
	body, ok := readNumbers(t.readPage(keyspace.PageName{Collection: t.id, Number: number}), &n.level, &revision, &count)
	if !ok || n.level >= anyLevel || level != anyLevel && n.level != level || !t.mayOwn(revision) || count == 0 || count > uint64(len(body)) {
		t.breakWith(ErrTorn)
		return node{collection: n.collection}
	}
	if n.n, n.body = int(count), body; n.level > 0 {
		n.of = Hash
	}
	return n
}

func readNumbers(b []byte, numbers ...*uint64) (rest []byte, ok bool) {
	for _, number := range numbers {
		var size int
		if *number, size = binary.Uvarint(b); size <= 0 {
			return nil, false
		}
		b = b[size:]
	}
	return b, true
}

// target is a key, or else a rank.
type target struct {
	key  []byte
	rank int
}

// linkTo returns the link that leads to a target, given the rank of the page's first entry, and that of the child's.
func (n *node) linkTo(to target, first int) (link, int) {
	l := n.linkAt(0)
	for l.to < len(n.body) {
		next := n.linkAt(l.to)
		if to.key != nil && bytes.Compare(to.key, next.least) < 0 || to.key == nil && to.rank < first+l.count {
			break
		}
		l, first = next, first+l.count
	}
	return l, first
}

// path is the way to a leaf, whose first entry has some rank.
type path struct {
	steps []step
	leaf  node
	first int
}

type step struct {
	node
	link link
}

func (t *tree) find(to target) (p path) {
	p.leaf = t.load(*t.root, anyLevel)
	for p.steps = make([]step, 0, p.leaf.level); p.leaf.level > 0; {
		s := step{node: p.leaf}
		s.link, p.first = s.linkTo(to, p.first)
		p.steps, p.leaf = append(p.steps, s), t.load(s.link.child, s.level-1)
	}
	return p
}

// walk visits the leaves from a target's on, each with the rank of its first entry. It reports whether it came to the end.
func (t *tree) walk(from target, visit func(leaf collection, first int) (more bool)) bool {
	return t.walkBelow(t.load(*t.root, anyLevel), from, 0, visit)
}

func (t *tree) walkBelow(n node, from target, first int, visit func(collection, int) bool) bool {
	if n.level == 0 {
		return t.broken == nil && visit(n.collection, first)
	}
	l, first := n.linkTo(from, first)
	for t.walkBelow(t.load(l.child, n.level-1), from, first, visit) {
		if l.to >= len(n.body) {
			return true
		}
		l, first = n.linkAt(l.to), first+l.count
	}
	return false
}

// replace gives a path's leaf other entries.
func (t *tree) replace(p path, parts ...collection) {
	n := p.leaf
	n.collection = concatenate(t.leaves, parts...)
	for _, s := range slices.Backward(p.steps) {
		l, had := s.link, 1
		if n.n > 0 && len(n.body) < t.sizes().Page/4 && s.n > 1 && t.merge(&n, &l, &s.node) {
			had = 2
		}
		links := t.write(n, l.least, t.sizes().Page)
		if t.broken != nil || bytes.Equal(links.body, s.body[l.from:l.to]) {
			return
		}
		n = s.node
		n.collection = concatenate(Hash, collection{n: s.n - had, body: s.body[:l.from]}, links, collection{body: s.body[l.to:]})
	}
	if n.level == 0 || n.n != 1 {
		t.plant(n, t.sizes().Page)
		return
	}
	t.free(n.number)
	*t.root = n.linkAt(0).child
}

// plant writes a root, with as many levels above it as that takes.
func (t *tree) plant(n node, pageBytes int) {
	for {
		links := node{collection: t.write(n, nil, pageBytes), level: n.level + 1}
		if n, *t.root = links, links.linkAt(0).child; links.n <= 1 {
			return
		}
	}
}

// merge joins a page and its link with a neighbour's, if the two fit one page.
func (t *tree) merge(n *node, l *link, parent *node) bool {
	var other link
	if l.to < len(parent.body) {
		other = parent.linkAt(l.to)
	} else {
		for other.to < l.from {
			other = parent.linkAt(other.to)
		}
	}
	a, b, first, second := *n, t.load(other.child, n.level), *l, other
	if other.from < l.from {
		a, b, first, second = b, a, second, first
	}
	if len(a.body)+len(b.body) > t.sizes().Page {
		return false
	}
	var bound collection
	if n.level > 0 { // the key of its first link comes to matter
		_, value, next := b.entryAt(0)
		bound, b.n, b.body = collect(Hash, &entry{name: second.least, value: value}), b.n-1, b.body[next:]
	}
	t.free(b.number)
	a.collection, first.to = concatenate(a.of, a.collection, bound, b.collection), second.to
	*n, *l = a, first
	return true
}

// write stores a page, in as many as it takes, and returns the links to those. One that has no number gets one.
func (t *tree) write(n node, least []byte, pageBytes int) collection {
	links := collection{of: Hash}
	if n.n == 0 {
		t.free(n.number)
	}
	if len(n.body) > pageBytes && n.level == 0 && t.order == byHash {
		n.collection = sortedByHash(n.collection)
	}
	for rest := n; rest.n > 0; n.number = 0 {
		var next []byte
		if n.collection, rest.collection, next = t.divide(rest, pageBytes); n.number == 0 {
			t.pages++
			n.number = t.pages
		}
		if len(n.body) >= MaxValueBytes && n.level == 0 { // it must fit a part
			t.breakWith(ErrLargeValue)
		}
		page := appendNumbers(make([]byte, 0, 16+len(n.body)), n.level, t.revision, uint64(n.n))
		t.writePage(Page{keyspace.PageName{Collection: t.id, Number: n.number}, t.revision, append(page, n.body...)})
		var room [2 * binary.MaxVarintLen64]byte
		links.add(least, appendNumbers(room[:0], n.number, uint64(t.count(&n))))
		least = next
	}
	return links
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		dst = binary.AppendUvarint(dst, number)
	}
	return dst
}

func (t *tree) free(number uint64) {
	t.writePage(Page{Name: keyspace.PageName{Collection: t.id, Number: number}, Revision: t.revision})
}

// count returns what a link to a page says of its entries.
func (t *tree) count(n *node) (count int) {
	switch {
	case t.order == byHash:
		return 0
	case n.level == 0:
		return n.n
	}
	for l := (link{}); l.to < len(n.body); count += l.count {
		l = n.linkAt(l.to)
	}
	return count
}

// divide takes the first page's worth of some entries, and returns the shortest key that parts the others from them.
// A long entry gets a leaf to itself. Entries with one key stay together, and so do at least two links.
func (t *tree) divide(n node, pageBytes int) (head, rest collection, least []byte) {
	if len(n.body) <= pageBytes {
		return n.collection, collection{}, nil
	}
	share, fewest := len(n.body)/(len(n.body)/pageBytes+1), 1+min(int(n.level), 1)
	var lastName, lastValue []byte
	for i, at := 0, 0; i < n.n; i++ {
		name, value, next := n.entryAt(at)
		if i >= fewest && (at >= share || next > pageBytes) {
			least, parts := name, true
			if n.level == 0 && t.order != byPlace {
				least, parts = between(t.keyOf(lastName, lastValue), t.keyOf(name, value))
			}
			if n.level == 0 && t.order == byPlace {
				least = nil
			}
			if parts {
				return collection{n.of, i, n.body[:at]}, collection{n.of, n.n - i, n.body[at:]}, least
			}
		}
		lastName, lastValue, at = name, value, next
	}
	return n.collection, collection{}, nil
}

// between returns the shortest key that lies above one, and not above another.
func between(low, high []byte) (key []byte, differ bool) {
	for i := range high {
		if i == len(low) || low[i] != high[i] {
			return high[:i+1], true
		}
	}
	return nil, false
}

func sortedByHash(c collection) collection {
	type place struct {
		hash     uint64
		from, to int
	}
	places := make([]place, 0, c.n)
	for at := 0; at < len(c.body); {
		name, _, next := c.entryAt(at)
		places, at = append(places, place{hashOf(name), at, next}), next
	}
	slices.SortFunc(places, func(a, b place) int { return cmp.Compare(a.hash, b.hash) })
	body := make([]byte, 0, len(c.body))
	for _, place := range places {
		body = append(body, c.body[place.from:place.to]...)
	}
	return collection{c.of, len(places), body}
}
