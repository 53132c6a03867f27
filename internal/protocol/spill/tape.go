package spill

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

// tape is a run of bytes on scratch pages. It grows at its end, and is trimmed at
// its start. Offsets count from the first byte that it ever held.
type tape struct {
	space *scratch.Space
	// pages hold the bytes from start on, and tail those that follow. The tail is
	// shorter than a page unless the disk is full.
	start int64
	pages []scratch.Page
	tail  []byte
}

func (t *tape) tailStart() int64 { return t.start + int64(len(t.pages))*scratch.PageBytes }

func (t *tape) end() int64 { return t.tailStart() + int64(len(t.tail)) }

// append adds data. What the disk does not take stays in memory, and is tried again
// with the next.
func (t *tape) append(data []byte) {
	t.tail = append(t.tail, data...)
	rest := t.tail
	for len(rest) >= scratch.PageBytes {
		page, err := t.space.Write(rest[:scratch.PageBytes])
		if err != nil {
			break
		}
		t.pages, rest = append(t.pages, page), rest[scratch.PageBytes:]
	}
	if cap(t.tail) > 2*scratch.PageBytes && len(rest) < len(t.tail) { // a large value has passed
		t.tail = append([]byte(nil), rest...)
	} else if len(rest) < len(t.tail) {
		t.tail = t.tail[:copy(t.tail, rest)]
	}
}

// window is the stretch of a tape that was last read from disk. A tape's bytes never
// change, so it stays good.
type window struct {
	tape *tape
	from int64
	data []byte
}

func (w *window) holds(t *tape, at int64, size int) bool {
	return w.tape == t && at >= w.from && at+int64(size) <= w.from+int64(len(w.data))
}

// read returns size bytes from offset at. They are good until w is next used, or the
// tape changes. A system call costs more than copying kilobytes, so up to ahead further
// bytes of the last page are left in w.
func (t *tape) read(w *window, at int64, size, ahead int) []byte {
	if at >= t.tailStart() {
		return t.tail[at-t.tailStart():][:size]
	}
	if !w.holds(t, at, size) {
		end := at + int64(size)
		if end < t.tailStart() {
			restOfPage := scratch.PageBytes - 1 - (end-1-t.start)%scratch.PageBytes
			end += min(int64(ahead), restOfPage)
		}
		w.tape, w.from, w.data = t, at, slices.Grow(w.data[:0], int(end-at))[:end-at]
		t.fill(w.data, at)
	}
	return w.data[at-w.from:][:size]
}

// fill copies the bytes from offset at, which is on a page, into data.
func (t *tape) fill(data []byte, at int64) {
	skip := int((at - t.start) % scratch.PageBytes)
	for _, page := range t.pages[(at-t.start)/scratch.PageBytes:] {
		n := min(len(data), scratch.PageBytes-skip)
		t.space.ReadWithin(page, skip, data[:n])
		data, skip = data[n:], 0
		if len(data) == 0 {
			return
		}
	}
	copy(data, t.tail)
}

// trim frees the pages that lie wholly before offset at.
func (t *tape) trim(at int64) {
	for len(t.pages) > 0 && t.start+scratch.PageBytes <= at {
		t.space.Free(t.pages[0])
		t.start, t.pages = t.start+scratch.PageBytes, t.pages[1:]
	}
}
