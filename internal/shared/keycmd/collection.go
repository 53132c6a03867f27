package keycmd

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
)

// collection is a value other than a string, or some neighbouring entries of one.
//
// The stored form never changes. It is the number of entries, as a uvarint and never zero,
// and then the entries. Each is one or two items, and an item is its length, as a uvarint,
// and then its bytes.
//
//	Hash       field, value                                       in the order of first writing
//	Set        member                                             likewise
//	SortedSet  member, score as the 8 big-endian bytes of a double  by score, and then by member
//	List       element                                            from left to right
//
// There is no index. A large one is spread over pages, which have this form too; see paged.go.
type collection struct {
	of   Type
	n    int
	body []byte
}

// collectionOf reads a stored form.
func collectionOf(t Type, value []byte) collection {
	n, size := binary.Uvarint(value)
	return collection{t, int(min(n, uint64(len(value)))), value[max(size, 0):]}
}

// items returns how many entries lie in a value itself.
func (s *State) items() int {
	if s.Type == String {
		return 0
	}
	return collectionOf(s.Type, s.Value).n
}

func concatenate(t Type, parts ...collection) collection {
	c, size := collection{of: t}, 0
	for _, part := range parts {
		c.n, size = c.n+part.n, size+len(part.body)
	}
	c.body = make([]byte, 0, size)
	for _, part := range parts {
		c.body = append(c.body, part.body...)
	}
	return c
}

func (c *collection) paired() bool { return c.of == Hash || c.of == SortedSet }

func (c *collection) add(name, value []byte) {
	c.n, c.body = c.n+1, appendItem(c.body, name)
	if c.paired() {
		c.body = appendItem(c.body, value)
	}
}

// entryAt returns the entry at an offset in the body, and the offset after it.
func (c *collection) entryAt(at int) (name, value []byte, next int) {
	name, next = itemAt(c.body, at)
	if c.paired() {
		value, next = itemAt(c.body, next)
	}
	return name, value, min(next, len(c.body))
}

func (c collection) all(yield func(name, value []byte) bool) {
	for i, at := 0, 0; i < c.n; i++ {
		name, value, next := c.entryAt(at)
		if at = next; !yield(name, value) {
			return
		}
	}
}

func (c collection) inOrder(backward bool) iter.Seq2[[]byte, []byte] {
	if !backward {
		return c.all
	}
	return func(yield func(name, value []byte) bool) {
		offsets := make([]int, c.n)
		for i := 1; i < c.n; i++ {
			_, _, offsets[i] = c.entryAt(offsets[i-1])
		}
		for _, at := range slices.Backward(offsets) {
			if name, value, _ := c.entryAt(at); !yield(name, value) {
				return
			}
		}
	}
}

// cut returns the first n entries, and the others.
func (c collection) cut(n int) (head, tail collection) {
	if n >= c.n {
		return c, collection{of: c.of}
	}
	at := 0
	for range n {
		_, _, at = c.entryAt(at)
	}
	return collection{c.of, n, c.body[:at]}, collection{c.of, c.n - n, c.body[at:]}
}

// split returns the entries from one rank up to another, with those before and after them.
func (c collection) split(from, to int) (before, within, after collection) {
	before, within = c.cut(from)
	within, after = within.cut(max(to-from, 0))
	return before, within, after
}

// entry is one that a command names.
type entry struct {
	name, value    []byte
	present, dirty bool
	// from and to bound it in the body that it was looked up in. Both are zero if it was not there.
	from, to int
}

// put reports whether the entry is new.
func (e *entry) put(value []byte) (added bool) {
	added = !e.present
	e.dirty = e.dirty || added || !bytes.Equal(e.value, value)
	e.value, e.present = value, true
	return added
}

// nameEntries returns an absent entry for every step'th of names. Equal names share one, which a function finds.
func nameEntries(names [][]byte, step int) (entries []*entry, distinct []entry, find func(name []byte) *entry) {
	const fewNames = 8
	count := (len(names) + step - 1) / step
	entries, distinct = make([]*entry, count), make([]entry, 0, count)
	var index map[string]*entry
	if count > fewNames {
		index = make(map[string]*entry, count)
	}
	find = func(name []byte) *entry {
		if index != nil {
			return index[string(name)]
		}
		for i := range distinct {
			if bytes.Equal(distinct[i].name, name) {
				return &distinct[i]
			}
		}
		return nil
	}
	for i := range entries {
		name := names[i*step]
		if entries[i] = find(name); entries[i] == nil {
			distinct = append(distinct, entry{name: name})
			entries[i] = &distinct[len(distinct)-1]
			if index != nil {
				index[string(name)] = entries[i]
			}
		}
	}
	return entries, distinct, find
}

// lookUp is that of contents, in one pass.
func (c *collection) lookUp(names [][]byte, step int) []*entry {
	if len(names) <= step {
		return []*entry{c.find(names[0])}
	}
	entries, distinct, find := nameEntries(names, step)
	for at, missing := 0, len(distinct); at < len(c.body) && missing > 0; {
		name, value, next := c.entryAt(at)
		if e := find(name); e != nil {
			e.value, e.present, e.from, e.to = value, true, at, next
			missing--
		}
		at = next
	}
	return entries
}

// find is lookUp for one name.
func (c *collection) find(name []byte) *entry {
	for at := c.skip(0, name); at < len(c.body); {
		found, value, next := c.entryAt(at)
		if bytes.Equal(found, name) {
			return &entry{name: name, value: value, present: true, from: at, to: next}
		}
		at = c.skip(next, name)
	}
	return &entry{name: name}
}

// skip passes over the short entries that differ from a name in their length or last byte. It makes no calls, for speed.
func (c *collection) skip(at int, name []byte) int {
	const longer = 0x80 // the first length that takes two bytes
	body, paired := c.body, c.paired()
	for len(name) > 0 && at+longer < len(body) && body[at] < longer {
		next := at + 1 + int(body[at])
		if int(body[at]) == len(name) && body[next-1] == name[len(name)-1] || paired && body[next] >= longer {
			break
		}
		if at = next; paired {
			at += 1 + int(body[next])
		}
	}
	return at
}

// with returns the parts that the collection has with the changes that were made to its entries, or nil if there are none.
func (c *collection) with(entries ...*entry) []collection {
	var old, fresh []*entry
	for _, e := range entries {
		if e.dirty && e.to > 0 {
			old = append(old, e)
		}
		if e.dirty && e.present && (e.to == 0 || c.of == SortedSet) {
			fresh = append(fresh, e)
		}
		e.dirty = false
	}
	if len(old)+len(fresh) == 0 {
		return nil
	}
	slices.SortFunc(old, func(a, b *entry) int { return a.from - b.from })
	// Only the sum of the parts' counts matters, so the first has that of all the unchanged entries.
	parts, at := append(make([]collection, 0, 8), collection{of: c.of, n: max(c.n-len(old), 0)}), 0
	for _, e := range old {
		parts, at = append(parts, collection{body: c.body[at:e.from]}), e.to
		if e.present && c.of != SortedSet {
			parts = append(parts, collect(c.of, e))
		}
	}
	parts = append(parts, collection{body: c.body[at:]})
	if c.of == SortedSet {
		return insertInOrder(parts, fresh)
	}
	return append(parts, collect(c.of, fresh...))
}

func collect(t Type, entries ...*entry) collection {
	c := collection{of: t}
	for _, e := range entries {
		c.add(e.name, e.value)
	}
	return c
}

// replyNames replies with the first item of each entry.
func (r *Runner) replyNames(kind byte, c collection, backward bool) error {
	r.out = slices.Grow(r.out.header(kind, c.n), c.n+len(c.body))
	for name := range c.inOrder(backward) {
		r.out = r.out.Bulk(name)
	}
	return nil
}
