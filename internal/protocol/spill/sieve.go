package spill

// sieve tells most hashes that were never shed from those that were, so that a new key costs no search of the
// disk. It is a Bloom filter of a fixed size, which lets more through as it fills. The zero sieve is empty.
type sieve struct{ words []uint64 }

// sieveShare is the part of the index's budget that it takes.
const sieveShare = 4

// place returns the word of a hash, and its four bits there.
func (s *sieve) place(hash uint64) (word *uint64, bits uint64) {
	return &s.words[(hash>>32)*uint64(len(s.words))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// fit comes before the first add.
func (s *sieve) fit(indexBudget int64) {
	if s.words == nil {
		s.words = make([]uint64, max(indexBudget/sieveShare/8, 1))
	}
}

func (s *sieve) add(hash uint64) {
	word, bits := s.place(hash)
	*word |= bits
}

func (s *sieve) mayHave(hash uint64) bool {
	if s.words == nil {
		return false
	}
	word, bits := s.place(hash)
	return *word&bits == bits
}

func (s *sieve) bytes() int64 { return 8 * int64(len(s.words)) }
