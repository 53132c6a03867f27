package spill

import "github.com/waypoint-cache/waypoint/internal/storage/scratch"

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
	if len(rest) < len(t.tail) {
		t.tail = append([]byte(nil), rest...)
	}
}

// read returns size bytes from offset at, using buf for them. They are good until
// buf is next used, or the tape changes.
func (t *tape) read(buf *[]byte, at int64, size int) []byte {
	if at >= t.tailStart() {
		return t.tail[at-t.tailStart():][:size]
	}
	skip := int((at - t.start) % scratch.PageBytes)
	if cap(*buf) < skip+size {
		*buf = make([]byte, skip+size)
	}
	data := (*buf)[:skip+size]
	pages := t.pages[(at-t.start)/scratch.PageBytes:]
	for rest := data; len(rest) > 0; pages = pages[1:] {
		if len(pages) == 0 {
			copy(rest, t.tail)
			break
		}
		n := min(len(rest), scratch.PageBytes)
		t.space.Read(pages[0], rest[:n])
		rest = rest[n:]
	}
	return data[skip:]
}

// trim frees the pages that lie wholly before offset at.
func (t *tape) trim(at int64) {
	for len(t.pages) > 0 && t.start+scratch.PageBytes <= at {
		t.space.Free(t.pages[0])
		t.start, t.pages = t.start+scratch.PageBytes, t.pages[1:]
	}
}
