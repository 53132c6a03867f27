package bench

import (
	"encoding/binary"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/truth"
)

// A handoff travels, and waits in line, as bytes. Both ends are the same program, and have
// checked that they run the same Setup.

// parcel writes a handoff's fields to data, or reads them from it.
type parcel struct {
	data    []byte
	reading bool
	damaged bool
}

const lengthBytes = 4

// pack appends the handoff, behind its length.
func (h *handoff) pack(dst []byte) []byte {
	p := parcel{data: append(dst, 0, 0, 0, 0)}
	h.walk(&p)
	binary.LittleEndian.PutUint32(p.data[len(dst):], uint32(len(p.data)-len(dst)-lengthBytes))
	return p.data
}

// cutHandoff splits the first of some packed handoffs from the rest.
func cutHandoff(data []byte) (first, rest []byte, whole bool) {
	if len(data) < lengthBytes || uint64(len(data)-lengthBytes) < uint64(binary.LittleEndian.Uint32(data)) {
		return nil, data, false
	}
	end := lengthBytes + int(binary.LittleEndian.Uint32(data))
	return data[lengthBytes:end:end], data[end:], true
}

// unpack fills the handoff, and what it points to, and reports whether the bytes were sound.
func (h *handoff) unpack(data []byte) bool {
	p := parcel{data: data, reading: true}
	h.walk(&p)
	return !p.damaged && len(p.data) == 0
}

// dueOf returns the Due of a packed handoff.
func dueOf(data []byte) (due time.Time) {
	p := parcel{data: data, reading: true}
	p.time(&due)
	return due
}

func (h *handoff) walk(p *parcel) {
	p.time(&h.Due)
	if p.text(&h.Probe); h.Probe != "" {
		return
	}
	number(p, &h.Seed)
	h.Trip.walk(p)
	c := h.Carried
	p.text(&c.Token)
	number(p, &c.CacheTime)
	p.flags(&c.Moved, &c.Exposed)
	for i := range sized(p, (*[]truth.Mark)(&c.Past)) {
		number(p, &c.Past[i].Feed)
		number(p, &c.Past[i].Step)
	}
}

func (t *trip) walk(p *parcel) {
	number(p, &t.ID)
	p.flags(&t.Booking, &t.TrendSeen)
	p.text(&t.Home)
	p.time(&t.Began)
	number(p, &t.Trend)
	for i := range sized(p, &t.Hops) {
		h := &t.Hops[i]
		number(p, &h.Fares)
		number(p, &h.Slots)
		number(p, &h.Then)
		p.flags(&h.Trend, &h.Snapshot, &h.Move)
	}
	for i := range t.Itinerary {
		number(p, &t.Itinerary[i])
	}
	for i := range t.Own {
		number(p, &t.Own[i].Step)
		p.flags(&t.Own[i].Present)
	}
}

func number[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](p *parcel, v *T) {
	if !p.reading {
		p.data = binary.AppendUvarint(p.data, uint64(*v))
		return
	}
	n, size := binary.Uvarint(p.data)
	*v, p.data, p.damaged = T(n), p.data[max(size, 0):], p.damaged || size <= 0
}

// count is for a number of things that each take a byte or more.
func (p *parcel) count(n int) int {
	if number(p, &n); p.reading && (n < 0 || n > len(p.data)) {
		n, p.damaged = 0, true
	}
	return n
}

// sized gives a list its length, in the room that it has.
func sized[T any](p *parcel, list *[]T) int {
	n := p.count(len(*list))
	if p.reading {
		*list = append((*list)[:0], make([]T, n)...)
	}
	return n
}

func (p *parcel) text(s *string) {
	if n := p.count(len(*s)); p.reading {
		*s, p.data = string(p.data[:n]), p.data[n:]
	} else {
		p.data = append(p.data, *s...)
	}
}

func (p *parcel) time(t *time.Time) {
	nanos := t.UnixNano()
	if number(p, &nanos); p.reading {
		*t = time.Unix(0, nanos)
	}
}

func (p *parcel) flags(flags ...*bool) {
	var bits uint8
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	number(p, &bits)
	for i, flag := range flags {
		*flag = bits>>i&1 != 0
	}
}
