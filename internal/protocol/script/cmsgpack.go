package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"
)

// msgpackLibrary is MessagePack, in the forms that Redis's cmsgpack chooses.
var msgpackLibrary = map[string]function{
	"pack": func(m *machine) int {
		m.CheckAny(1)
		var packed []byte
		for i := range m.GetTop() {
			packed = m.appendPacked(packed, m.Get(i+1), 0)
		}
		return m.give(m.newString(packed))
	},
	"unpack": func(m *machine) (count int) {
		for u := (unpacker{m, m.str(1)}); u.rest != ""; count++ {
			m.Push(u.value(0))
		}
		return count
	},
}

// The first bytes of values. A short form holds its length, and one that ends in a number of bits
// is followed by those for twice and four times as many.
const (
	packShortMap    = 0x80
	packShortArray  = 0x90
	packShortString = 0xa0
	packNil         = 0xc0
	packFalse       = 0xc2
	packTrue        = 0xc3
	packFloat32     = 0xca
	packFloat64     = 0xcb
	packUint8       = 0xcc
	packInt8        = 0xd0
	packString8     = 0xd9
	packArray16     = 0xdc
	packMap16       = 0xde
	packNegative    = 0xe0
)

// appendSized appends n in the first size that fits, from that of the tag on.
func appendSized(dst []byte, tag byte, size int, n uint64, fits func(bits int) bool) []byte {
	for size < 8 && !fits(8*size) {
		tag, size = tag+1, 2*size
	}
	for dst = append(dst, tag); size > 0; size-- {
		dst = append(dst, byte(n>>(8*size-8)))
	}
	return dst
}

// appendUnsigned appends n within the short tag if it is below the limit, and otherwise after a long one.
func appendUnsigned(dst []byte, n, limit uint64, short, long byte, size int) []byte {
	if n < limit {
		return append(dst, short|byte(n))
	}
	return appendSized(dst, long, size, n, func(bits int) bool { return n>>bits == 0 })
}

func appendPackedNumber(dst []byte, f float64) []byte {
	switch n := truncate(f); {
	case float64(n) != f && float64(float32(f)) == f:
		return appendUnsigned(dst, uint64(math.Float32bits(float32(f))), 0, 0, packFloat32, 4)
	case float64(n) != f:
		return appendUnsigned(dst, math.Float64bits(f), 0, 0, packFloat64, 8)
	case n >= 0:
		return appendUnsigned(dst, uint64(n), 128, 0, packUint8, 1)
	case n >= -32:
		return append(dst, byte(n))
	default:
		return appendSized(dst, packInt8, 1, uint64(n), func(bits int) bool { return n>>(bits-1) == -1 })
	}
}

func (m *machine) appendPacked(dst []byte, value lua.LValue, depth int) []byte {
	m.descend(depth)
	switch v := value.(type) {
	case lua.LString:
		return m.extend(appendUnsigned(dst, uint64(len(v)), 32, packShortString, packString8, 1), string(v))
	case lua.LNumber:
		return appendPackedNumber(dst, float64(v))
	case lua.LBool:
		if v {
			return append(dst, packTrue)
		}
		return append(dst, packFalse)
	case *lua.LTable:
		count, highest := m.survey(v)
		if highest == count {
			dst = appendUnsigned(dst, uint64(count), 16, packShortArray, packArray16, 2)
		} else {
			dst = appendUnsigned(dst, uint64(count), 16, packShortMap, packMap16, 2)
		}
		for key, element := range m.entries(v) {
			if highest != count {
				dst = m.appendPacked(dst, key, depth+1)
			}
			dst = m.appendPacked(dst, element, depth+1)
		}
		return dst
	}
	return append(dst, packNil)
}

type unpacker struct {
	m    *machine
	rest string
}

func (u *unpacker) take(n uint64) (taken string) {
	if n > uint64(len(u.rest)) {
		u.m.fail("Missing bytes in input.")
	}
	taken, u.rest = u.rest[:n], u.rest[n:]
	return taken
}

func (u *unpacker) unsigned(size uint64) (n uint64) {
	for _, b := range []byte(u.take(size)) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (u *unpacker) value(depth int) lua.LValue {
	u.m.descend(depth)
	switch tag := u.unsigned(1); {
	case tag < packShortMap, tag >= packNegative:
		return lua.LNumber(int8(tag))
	case tag < packShortString:
		return u.table(tag%16, tag < packShortArray, depth)
	case tag < packNil:
		return lua.LString(u.take(tag - packShortString))
	case tag == packNil:
	case tag == packFalse, tag == packTrue:
		return lua.LBool(tag == packTrue)
	case tag == packFloat32:
		return lua.LNumber(math.Float32frombits(uint32(u.unsigned(4))))
	case tag == packFloat64:
		return lua.LNumber(math.Float64frombits(u.unsigned(8)))
	case tag-packUint8 < 4:
		return lua.LNumber(u.unsigned(1 << (tag - packUint8)))
	case tag-packInt8 < 4:
		size := uint64(1) << (tag - packInt8)
		return lua.LNumber(int64(u.unsigned(size)<<(64-8*size)) >> (64 - 8*size))
	case tag-packString8 < 3:
		return lua.LString(u.take(u.unsigned(1 << (tag - packString8))))
	case tag >= packArray16:
		return u.table(u.unsigned(2<<(tag%2)), tag >= packMap16, depth)
	default:
		u.m.fail("Bad data format in input.")
	}
	return lua.LNil
}

func (u *unpacker) table(count uint64, keyed bool, depth int) lua.LValue {
	t := u.m.newTable(0)
	for i := range count {
		var key lua.LValue = lua.LNumber(i + 1)
		if keyed {
			key = u.value(depth + 1)
		}
		u.m.set(t, key, u.value(depth+1))
	}
	return t
}
