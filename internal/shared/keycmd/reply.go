package keycmd

import (
	"encoding/binary"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Reply is a command's reply, in a short form that serves both versions of RESP. Each
// element is a byte for its kind, and then an item, a varint or nothing. The elements of an
// aggregate follow it. Receipts store replies, so the kinds never change.
type Reply []byte

const (
	kindStatus    = '+'
	kindError     = '-'
	kindBulk      = '$'
	kindDouble    = ','
	kindInt       = ':'
	kindArray     = '*'
	kindSet       = '~'
	kindMap       = '%'
	kindNull      = '_'
	kindNullArray = 'N'
	// kindPairs is an array of kindPair, each before two elements. RESP2 makes it flat.
	kindPairs = 'P'
	kindPair  = 'p'
	// kindMessage comes before whether a channel is sharded, its name, a message for it, and then a reply; see publish.go.
	kindMessage = 0xfe
)

// Status appends a status such as OK, which has no line break.
func (r Reply) Status(text string) Reply { return appendItem(append(r, kindStatus), text) }

// Error appends an error, whose text starts with its prefix.
func (r Reply) Error(text string) Reply { return appendItem(append(r, kindError), text) }

// Bulk appends a string.
func (r Reply) Bulk(text []byte) Reply { return appendItem(append(r, kindBulk), text) }

// Int appends an integer.
func (r Reply) Int(n int64) Reply { return binary.AppendVarint(append(r, kindInt), n) }

// Null appends a missing value.
func (r Reply) Null() Reply { return append(r, kindNull) }

// NullArray appends a missing array.
func (r Reply) NullArray() Reply { return append(r, kindNullArray) }

func (r Reply) bulkOrNull(text []byte, found bool) Reply {
	if found {
		return r.Bulk(text)
	}
	return r.Null()
}

func (r Reply) bool(yes bool) Reply {
	if yes {
		return r.Int(1)
	}
	return r.Int(0)
}

// Array appends the header of an array; n elements must follow.
func (r Reply) Array(n int) Reply { return r.header(kindArray, n) }

func (r Reply) header(kind byte, n int) Reply { return binary.AppendVarint(append(r, kind), int64(n)) }

// next splits off the first element, which has either text or a number.
func (r Reply) next() (kind byte, text []byte, n int64, rest Reply) {
	end := 1
	switch r[0] {
	case kindNull, kindNullArray, kindPair, kindMessage:
	case kindStatus, kindError, kindBulk, kindDouble:
		text, end = itemAt(r, 1)
	default:
		n, end = binary.Varint(r[1:])
		end = 1 + max(end, 0)
	}
	return r[0], text, n, r[min(end, len(r)):]
}

// Elements returns an array's elements, one after another, or false for any other reply.
func (r Reply) Elements() (Reply, bool) {
	if len(r) == 0 {
		return nil, false
	}
	kind, _, _, rest := r.next()
	return rest, kind == kindArray
}

// Cut splits off the first of several replies, with all its elements.
func (r Reply) Cut() (first, rest Reply) {
	rest = r
	for left := int64(1); left > 0 && len(rest) > 0; left-- {
		var kind byte
		var n int64
		switch kind, _, n, rest = rest.next(); kind {
		case kindArray, kindSet, kindPairs:
			left += n
		case kindMap:
			left += 2 * n
		case kindPair:
			left += 2
		case kindMessage:
			left += 4
		}
	}
	return r[:len(r)-len(rest)], rest
}

// Count returns how many elements the reply has, at any depth.
func (r Reply) Count() (n int) {
	for ; len(r) > 0; n++ {
		_, _, _, r = r.next()
	}
	return n
}

// Failure returns the text of an error, or nil for any other reply.
func (r Reply) Failure() []byte {
	if len(r) == 0 || r[0] != kindError {
		return nil
	}
	text, _ := itemAt(r, 1)
	return text
}

// AppendRESP appends the reply as Redis would send it.
func (r Reply) AppendRESP(dst []byte, v resp.Version) []byte {
	for len(r) > 0 {
		kind, text, n, rest := r.next()
		r = rest
		switch {
		case kind == kindBulk, kind == kindDouble && v != resp.V3:
			dst = resp.AppendBulk(dst, text)
		case kind == kindInt:
			dst = resp.AppendInt(dst, n)
		case kind == kindStatus, kind == kindDouble:
			dst = append(append(append(dst, kind), text...), "\r\n"...)
		case kind == kindError:
			dst = resp.AppendError(dst, string(text))
		case kind == kindNullArray && v != resp.V3:
			dst = append(dst, "*-1\r\n"...)
		case kind == kindNull, kind == kindNullArray:
			dst = v.AppendNull(dst)
		case kind == kindSet:
			dst = v.AppendSet(dst, int(n))
		case kind == kindMap:
			dst = v.AppendMap(dst, int(n))
		case kind == kindPairs && v != resp.V3:
			dst = resp.AppendArray(dst, 2*int(n))
		case kind == kindArray, kind == kindPairs:
			dst = resp.AppendArray(dst, int(n))
		case kind == kindPair && v == resp.V3:
			dst = resp.AppendArray(dst, 2)
		}
	}
	return dst
}

// RESPBytes returns at least how many bytes AppendRESP appends, and not much more.
func (r Reply) RESPBytes() (bytes int) {
	const framing = len("$\r\n\r\n")
	var digits [20]byte
	for len(r) > 0 {
		_, text, n, rest := r.next()
		r, bytes = rest, bytes+framing+len(text)+len(strconv.AppendInt(digits[:0], n+int64(len(text)), 10))
	}
	return bytes
}

// Value returns the reply as a client of RESP2 would read it. Its texts point into r.
func (r Reply) Value() resp.Value {
	v, _ := r.value()
	return v
}

func (r Reply) value() (resp.Value, Reply) {
	if len(r) == 0 {
		return resp.Value{Kind: resp.Null}, nil
	}
	kind, text, n, rest := r.next()
	switch kind {
	case kindPair:
		return rest.value()
	case kindNull, kindNullArray:
		return resp.Value{Kind: resp.Null}, rest
	case kindDouble:
		return resp.Value{Kind: resp.Bulk, Text: text}, rest
	case kindStatus, kindError, kindBulk, kindInt:
		return resp.Value{Kind: resp.Kind(kind), Text: text, Int: n}, rest
	case kindMap, kindPairs:
		n *= 2
	}
	v := resp.Value{Kind: resp.Array, Elems: make([]resp.Value, max(0, min(n, int64(len(rest)))))}
	for i := range v.Elems {
		v.Elems[i], rest = rest.value()
	}
	return v, rest
}
