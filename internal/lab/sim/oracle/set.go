package oracle

import (
	"iter"
	"math/bits"
)

// MaxWrites is the most writes that one history holds.
const MaxWrites = 384

// Set is a set of writes, by number.
type Set [MaxWrites / 64]uint64

// Add puts write w in s.
func (s *Set) Add(w int) { s[w/64] |= 1 << (w % 64) }

// Has reports whether write w is in s.
func (s Set) Has(w int) bool { return s[w/64]>>(w%64)&1 != 0 }

// Or returns the union.
func (s Set) Or(o Set) Set {
	for i := range s {
		s[i] |= o[i]
	}
	return s
}

// And returns the intersection.
func (s Set) And(o Set) Set {
	for i := range s {
		s[i] &= o[i]
	}
	return s
}

// Without returns the writes of s that are not in o.
func (s Set) Without(o Set) Set {
	for i := range s {
		s[i] &^= o[i]
	}
	return s
}

// Len returns the number of writes.
func (s Set) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// All yields the writes in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(i*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
