package keycmd

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
)

// contents is what handlers see of a value other than a string, whether that is in one piece or paged.
// Whatever fails breaks the call. After a change, only a paged value's may be used again.
type contents interface {
	size() int
	whole() collection

	// lookUp finds the entry named by every step'th of names. Equal names share an entry.
	lookUp(names [][]byte, step int) []*entry
	// save stores the changes that were made to such entries.
	save(entries ...*entry)
	// popRandom removes up to so many of a set's members.
	popRandom(count int, random *rand.Rand) collection

	// slice returns the entries from one rank up to another, and splice replaces them.
	slice(from, to int) collection
	splice(from, to int, with collection)
	// piece returns some neighbouring entries around a rank, with that of the first.
	piece(rank int) (_ collection, first int)

	rankOf(member []byte) (rank int, found bool)
	// below counts the members whose scores are lower than one; see orderOf.
	below(order uint64) int
}

// open returns the key's value, which is of that type or absent, for a command on about so many of its entries.
func (r *Runner) open(t Type, entries int) contents {
	if !r.state.Paged() {
		return &flat{r, collectionOf(t, r.state.Value)}
	}
	h, excerpt := readHead(r.state.Value)
	r.pager.borrow(h.id, excerpt)
	p, sizes := r.pagedBy(t, h), r.sizes()
	if entries > sizes.Many && h.bytes <= uint64(sizes.Whole) {
		return &flat{r, p.whole()}
	}
	return p
}

func find(c contents, name []byte) *entry { return c.lookUp([][]byte{name}, 1)[0] }

// join makes the key's value of the parts. A value with no entries is deleted.
func (r *Runner) join(parts ...collection) {
	n, size := 0, 0
	for _, part := range parts {
		n, size = n+part.n, size+len(part.body)
	}
	switch {
	case r.broken != nil:
	case n == 0:
		r.remove()
	case size > r.sizes().Large && r.call.NewCollection != nil:
		r.spread(concatenate(parts[0].of, parts...))
	default:
		value := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+size), uint64(n))
		for _, part := range parts {
			value = append(value, part.body...)
		}
		r.store(parts[0].of, value)
	}
}

// flat is the contents of a value in one piece.
type flat struct {
	*Runner
	collection
}

func (f *flat) size() int                   { return f.n }
func (f *flat) whole() collection           { return f.collection }
func (f *flat) piece(int) (collection, int) { return f.collection, 0 }

func (f *flat) save(entries ...*entry) {
	if parts := f.with(entries...); parts != nil {
		f.join(parts...)
	}
}

func (f *flat) popRandom(count int, random *rand.Rand) collection {
	taken, kept := collection{of: Set}, collection{of: Set}
	for member := range f.all {
		if random.IntN(f.n-taken.n-kept.n) < count-taken.n {
			taken.add(member, nil)
		} else {
			kept.add(member, nil)
		}
	}
	if taken.n > 0 {
		f.join(kept)
	}
	return taken
}

func (f *flat) slice(from, to int) collection {
	_, within, _ := f.split(from, to)
	return within
}

func (f *flat) splice(from, to int, with collection) {
	before, _, after := f.split(from, to)
	f.join(before, with, after)
}

func (c *collection) rankOf(member []byte) (rank int, found bool) {
	for name := range c.all {
		if bytes.Equal(name, member) {
			return rank, true
		}
		rank++
	}
	return 0, false
}

func (c *collection) below(order uint64) (n int) {
	for _, value := range c.all {
		if orderOf(scoreOf(value)) >= order {
			break
		}
		n++
	}
	return n
}

// ranks turns Redis's range, which includes its end and counts from the right if negative, into slice's.
func ranks(size int, first, last int64) (from, to int) {
	n := int64(size)
	if first < 0 {
		first = max(0, first+n)
	}
	if last < 0 {
		last += n
	}
	if last = min(last, n-1); first > last {
		return 0, 0
	}
	return int(first), int(last + 1)
}

// cutOut removes the entries from one rank up to another.
func cutOut(c contents, from, to int) {
	if from < to {
		c.splice(from, to, collection{})
	}
}

// length is HLEN, SCARD, ZCARD and LLEN.
func (r *Runner) length([][]byte) error { return r.replyInt(r.state.entries()) }

// has is HEXISTS and SISMEMBER.
func (r *Runner) has(args [][]byte) error {
	return r.replyBool(find(r.open(r.state.Type, 1), args[0]).present)
}

// drop is HDEL, SREM and ZREM.
func (r *Runner) drop(args [][]byte) error {
	c, dropped := r.open(r.state.Type, len(args)), 0
	entries := c.lookUp(args, 1)
	for _, e := range entries {
		if e.present {
			e.present, e.dirty = false, true
			dropped++
		}
	}
	c.save(entries...)
	return r.replyInt(dropped)
}
