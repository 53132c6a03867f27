package mvcc

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// frequency estimates how often each key has been read lately, also keys that are
// absent or were evicted. It is TinyLFU's count-min sketch: a key has four counters
// of four bits, all in one cache line, and every count is halved as reads go by.
type frequency struct {
	lines [][lineWords]uint64
	// reads counts towards the halving of the line at aged.
	reads, aged int
}

const (
	lineWords = 8
	maxCount  = 15
)

// fit grows the sketch for so many keys and bytes. Both halves of a line inherit
// its counts.
func (f *frequency) fit(keys int, bytes int64) {
	if f.lines == nil {
		f.lines = make([][lineWords]uint64, 64)
	}
	for keys > keysPerLine*len(f.lines) && bytes > bytesPerLine*int64(len(f.lines)) {
		f.lines = slices.Repeat(f.lines, 2)
	}
}

func (f *frequency) bytes() int64 { return int64(len(f.lines)) * lineWords * 8 }

// counter returns the word and the shift of a key's counter i, from 0 to 3.
func (f *frequency) counter(hash uint64, i int) (word *uint64, shift uint64) {
	choice := hash >> (32 + 5*i)
	return &f.line(hash)[2*i+int(choice>>4&1)], choice & 15 * 4
}

func (f *frequency) line(hash uint64) *[lineWords]uint64 {
	return &f.lines[hash&uint64(len(f.lines)-1)]
}

func (f *frequency) warm(hash uint64) { prefetch.Value(f.line(hash)) }

func (f *frequency) estimate(hash uint64) uint64 {
	least := uint64(maxCount)
	for i := range 4 {
		word, shift := f.counter(hash, i)
		least = min(least, *word>>shift&maxCount)
	}
	return least
}

// touch counts a read. Only the key's lowest counters rise, since the others
// already count other keys too.
func (f *frequency) touch(hash uint64) {
	least := f.estimate(hash)
	for i := 0; i < 4 && least < maxCount; i++ {
		if word, shift := f.counter(hash, i); *word>>shift&maxCount == least {
			*word += 1 << shift
		}
	}
	f.age()
}

// age halves one line at a time, so that no read waits for them all.
func (f *frequency) age() {
	f.reads++
	if f.reads < readsPerLine {
		return
	}
	f.reads, f.aged = 0, (f.aged+1)%len(f.lines)
	for i := range f.lines[f.aged] {
		f.lines[f.aged][i] = f.lines[f.aged][i] >> 1 & 0x7777777777777777
	}
}
