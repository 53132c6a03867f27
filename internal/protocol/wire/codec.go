// Package wire encodes what nodes send each other and what they write to their
// journals. Both are batches of frames: a kind (1 byte), a shard (2), a length
// (4) and a message. Links and journals carry the version of the format.
//
// Each message has one walk method that serves for writing and for reading, so
// the two cannot drift apart.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// ErrMalformed means that a batch is not one that a Writer made.
var ErrMalformed = errors.New("malformed frame")

// Message is the content of a frame.
type Message interface {
	kind() kind
	walk(c *codec)
}

const headerBytes = 7

// Writer builds a batch. The zero Writer is ready.
type Writer struct{ c codec }

// Put appends a frame.
func (w *Writer) Put(shard keyspace.Shard, m Message) {
	start := len(w.c.buf)
	w.c.buf = append(w.c.buf, byte(m.kind()), byte(shard), byte(shard>>8), 0, 0, 0, 0)
	w.c.last = 0
	m.walk(&w.c)
	binary.LittleEndian.PutUint32(w.c.buf[start+3:], uint32(len(w.c.buf)-start-headerBytes))
}

// Len returns the size of the batch so far.
func (w *Writer) Len() int { return len(w.c.buf) }

// keptBytes is the largest buffer that a Writer holds on to between batches.
const keptBytes = 2 << 20

// Take returns the batch, which is good until the next Put, and starts another.
func (w *Writer) Take() []byte {
	batch := w.c.buf
	if w.c.buf = batch[:0]; cap(batch) > keptBytes {
		w.c.buf = nil
	}
	return batch
}

// Frozen is a message that is encoded once, to be sent to several nodes.
type Frozen struct {
	w    Writer
	of   kind
	body []byte
}

// Freeze makes f stand for m as it is now.
func (f *Frozen) Freeze(m Message) {
	f.w.Put(0, m)
	f.of, f.body = m.kind(), f.w.Take()[headerBytes:]
}

func (f *Frozen) kind() kind    { return f.of }
func (f *Frozen) walk(c *codec) { c.buf = append(c.buf, f.body...) }

// Reader decodes batches. The zero Reader is ready.
type Reader struct {
	c        codec
	messages [kinds]Message
}

// Next decodes the first frame of batch, and returns the frames after it. The
// message, and bytes that it points to, are good until the next call; entries
// are the caller's to keep.
func (r *Reader) Next(batch []byte) (shard keyspace.Shard, m Message, rest []byte, err error) {
	k, size, err := header(batch)
	if err != nil {
		return 0, nil, nil, err
	}
	if r.messages[k] == nil {
		r.messages[k] = makers[k]()
	}
	m = r.messages[k]
	r.c = codec{buf: batch[headerBytes : headerBytes+size], reading: true}
	if m.walk(&r.c); r.c.bad || len(r.c.buf) != 0 {
		return 0, nil, nil, fmt.Errorf("%w: %T", ErrMalformed, m)
	}
	return keyspace.Shard(binary.LittleEndian.Uint16(batch[1:])), m, batch[headerBytes+size:], nil
}

// header reads the start of a frame, which must lie wholly within batch.
func header(batch []byte) (k kind, size int, err error) {
	if len(batch) < headerBytes {
		return 0, 0, ErrMalformed
	}
	k, size = kind(batch[0]), int(binary.LittleEndian.Uint32(batch[3:]))
	if k >= kinds || size > len(batch)-headerBytes {
		return 0, 0, fmt.Errorf("%w: kind %d, %d bytes", ErrMalformed, k, size)
	}
	return k, size, nil
}

// SkipData returns a journal's batch from its first Meta, Cleared or malformed
// frame on. It decodes nothing.
func SkipData(batch []byte) []byte {
	for {
		k, size, err := header(batch)
		if err != nil || k == kindMeta || k == kindCleared {
			return batch
		}
		batch = batch[headerBytes+size:]
	}
}

// codec appends each value that it is shown to buf or, if reading, fills it in
// from buf.
type codec struct {
	buf     []byte
	reading bool
	bad     bool
	// shared says that buf is a copy, which entries may keep.
	shared bool
	// last is the previous time in the frame, which the next is relative to.
	last stamp.Time
}

func (c *codec) require(ok bool) {
	if !ok && c.reading {
		c.bad, c.buf = true, nil
	}
}

func (c *codec) uint(v *uint64) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, *v)
		return
	}
	if len(c.buf) > 0 && c.buf[0] < 0x80 {
		*v, c.buf = uint64(c.buf[0]), c.buf[1:]
		return
	}
	var n int
	if *v, n = binary.Uvarint(c.buf); n > 0 {
		c.buf = c.buf[n:]
	}
	c.require(n > 0)
}

// small walks a number that must be below limit.
func small[T ~uint8 | ~uint16 | ~uint32 | ~int | ~int64](c *codec, v *T, limit int) {
	wide := uint64(*v)
	if c.uint(&wide); c.reading {
		c.require(wide < uint64(limit))
		if *v = 0; !c.bad {
			*v = T(wide)
		}
	}
}

// fixed walks a number whose bits are random.
func (c *codec) fixed(v *uint64) {
	if !c.reading {
		c.buf = binary.LittleEndian.AppendUint64(c.buf, *v)
	} else if c.require(len(c.buf) >= 8); !c.bad {
		*v, c.buf = binary.LittleEndian.Uint64(c.buf), c.buf[8:]
	}
}

func (c *codec) flags(bits ...*bool) {
	var packed uint64
	for i, b := range bits {
		if *b {
			packed |= 1 << i
		}
	}
	if c.uint(&packed); c.reading {
		for i, b := range bits {
			*b = packed&(1<<i) != 0
		}
	}
}

// time walks zero as 0, and any other time as its distance from the last.
func (c *codec) time(t *stamp.Time) {
	var code uint64
	if !c.reading && *t != 0 {
		delta := int64(*t - c.last)
		code, c.last = uint64(delta<<1^delta>>63)+1, *t
	}
	if c.uint(&code); !c.reading {
		return
	}
	if *t = 0; code != 0 {
		c.last += stamp.Time(int64((code-1)>>1) ^ -int64((code-1)&1))
		c.require(c.last > 0 && c.last <= stamp.Never)
		*t = c.last
	}
}

func (c *codec) vector(v *stamp.Vector) {
	var mask uint64
	if c.reading {
		*v = stamp.Vector{}
	} else {
		for r, t := range v {
			if t != 0 {
				mask |= 1 << r
			}
		}
	}
	c.uint(&mask)
	for r := 0; mask != 0 && r < len(v); r, mask = r+1, mask>>1 {
		if mask&1 != 0 {
			c.time(&v[r])
		}
	}
}

func (c *codec) version(v *stamp.Version) {
	c.time(&v.Time)
	c.fixed(&v.Rand)
}

// bytes walks a string of at most limit bytes. What it reads aliases the batch.
func (c *codec) bytes(b *[]byte, limit int) {
	size := len(*b)
	if small(c, &size, limit+1); !c.reading {
		c.buf = append(c.buf, *b...)
	} else if c.require(size <= len(c.buf)); !c.bad {
		*b, c.buf = c.buf[:size:size], c.buf[size:]
	}
}

// sized walks the length of a list, whose elements the caller walks next.
func sized[T any](c *codec, list *[]T) {
	n := len(*list)
	if small(c, &n, len(c.buf)); c.reading {
		clear(*list)
		*list = append((*list)[:0], make([]T, n)...)
	}
}
