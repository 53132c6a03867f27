package mvcc

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// frequency estimates how often each key has been read lately, also keys that are
// absent or were evicted. It is TinyLFU's count-min sketch: a key has four counters
// of four bits, all in one cache line, and every count is halved as reads go by.
type frequency struct {
	// pages has the lines. While they double, a key whose line is yet to be made uses the one that will be copied.
	pages       [][][lineWords]uint64
	lines, mask uint64
	// reads counts towards the halving of the line at aged.
	reads, aged uint64
}

const (
	lineWords = 8
	maxCount  = 15
	// pageLines is how many lines are added at a time, in about 0.1 ms.
	pageLines = 4096
)

// fit takes a step of growing the sketch for so many keys and bytes. Both halves of a line
// inherit its counts.
func (f *frequency) fit(keys int, bytes int64) {
	const firstLines = 64
	if f.lines == 0 {
		f.pages, f.lines, f.mask = append(f.pages, make([][lineWords]uint64, firstLines)), firstLines, firstLines-1
	}
	for f.lines > f.mask && keys > keysPerLine*int(f.lines) && bytes > bytesPerLine*int64(f.lines) {
		if f.mask = 2*f.lines - 1; f.lines < pageLines {
			f.pages[0], f.lines = slices.Repeat(f.pages[0], 2), 2*f.lines
		}
	}
	if f.lines <= f.mask {
		f.pages, f.lines = append(f.pages, slices.Clone(f.pages[f.lines&(f.mask/2)/pageLines])), f.lines+pageLines
	}
}

func (f *frequency) bytes() int64 { return int64(f.lines) * lineWords * 8 }

// counter returns the word and the shift of a key's counter i, from 0 to 3.
func (f *frequency) counter(hash uint64, i int) (word *uint64, shift uint64) {
	choice := hash >> (32 + 5*i)
	return &f.line(hash)[2*i+int(choice>>4&1)], choice & 15 * 4
}

func (f *frequency) line(hash uint64) *[lineWords]uint64 {
	i := hash & f.mask
	if i >= f.lines {
		i &= f.mask / 2
	}
	return &f.pages[i/pageLines][i%pageLines]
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
	f.reads, f.aged = 0, (f.aged+1)%f.lines
	line := f.line(f.aged)
	for i := range line {
		line[i] = line[i] >> 1 & 0x7777777777777777
	}
}
