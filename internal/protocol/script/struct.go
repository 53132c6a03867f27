package script

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// structLibrary packs numbers and strings as C lays them out, by the formats of Redis's struct.
var structLibrary = map[string]function{
	"pack":   (*machine).packStruct,
	"unpack": (*machine).unpackStruct,
	"size": func(m *machine) int {
		size := 0
		for f := range m.fields(&size) {
			if f.kind == 's' || f.kind == 'c' && f.size == 0 {
				m.fail("options 'c0' and 's' have no fixed size")
			}
			size += f.size
		}
		return m.give(lua.LNumber(size))
	},
}

// structField is one letter of a format.
type structField struct {
	kind   byte
	size   int
	little bool
}

const (
	maxAlignment   = 8
	maxIntegerSize = 32
)

var fieldSizes = map[byte]int{'b': 1, 'B': 1, 'x': 1, 'c': 1, 'h': 2, 'H': 2, 'i': 4, 'I': 4, 'f': 4, 'l': 8, 'L': 8, 'T': 8, 'd': 8, 's': 0}

// fields yields those of the first argument. Before each it moves an offset, which the caller keeps, past any padding.
func (m *machine) fields(offset *int) func(func(structField) bool) {
	return func(yield func(structField) bool) {
		format, little, alignment := m.str(1), true, 1
		number := func(otherwise int) (n int) {
			digits := len(format) - len(strings.TrimLeft(format, "0123456789"))
			if digits == 0 {
				return otherwise
			}
			for _, digit := range []byte(format[:digits]) {
				if n = 10*n + int(digit-'0'); n > math.MaxInt32 {
					m.fail("integral size overflow")
				}
			}
			format = format[digits:]
			return n
		}
		for m.spend(len(format)); format != ""; m.spend(valueWork) {
			f := structField{kind: format[0], little: little}
			size, known := fieldSizes[f.kind]
			switch format = format[1:]; {
			case f.kind == ' ':
			case f.kind == '<' || f.kind == '>':
				little = f.kind == '<'
			case f.kind == '!':
				if alignment = number(maxAlignment); alignment == 0 || alignment&(alignment-1) != 0 {
					m.fail("alignment %d is not a power of 2", alignment)
				}
			case !known:
				m.fail("invalid format option '%c'", f.kind)
			default:
				if f.size = size; strings.IndexByte("ciI", f.kind) >= 0 {
					f.size = number(size)
				}
				if f.kind != 'c' && f.size > maxIntegerSize {
					m.fail("integral size %d is larger than limit of %d", f.size, maxIntegerSize)
				}
				if unit := min(f.size, alignment); f.kind != 'c' && unit > 0 {
					*offset += (unit - *offset&(unit-1)) & (unit - 1)
				}
				if !yield(f) {
					return
				}
			}
		}
	}
}

func (m *machine) packStruct() int {
	var packed []byte
	end, arg := 0, 1
	for f := range m.fields(&end) {
		if packed = append(packed, make([]byte, end-len(packed))...); f.kind != 'x' {
			arg++
		}
		switch f.kind {
		case 'x':
			packed = append(packed, 0)
		case 'c', 's':
			text := m.str(arg)
			if len(text) < f.size {
				m.fail("bad argument #%d to 'pack' (string too short)", arg)
			} else if f.size > 0 {
				text = text[:f.size]
			}
			if packed = m.extend(packed, text); f.kind == 's' {
				packed = append(packed, 0)
			}
		default:
			packed = append(packed, f.encode(m.number(arg))...)
		}
		end = len(packed)
	}
	return m.give(m.newString(packed))
}

func (f structField) encode(n float64) []byte {
	bits := uint64(truncate(n))
	switch {
	case f.kind == 'f':
		bits = uint64(math.Float32bits(float32(n)))
	case f.kind == 'd':
		bits = math.Float64bits(n)
	case n >= 1<<63 && n < 1<<64:
		bits = uint64(n)
	}
	field := make([]byte, max(f.size, 8))
	binary.LittleEndian.PutUint64(field, bits)
	if field = field[:f.size]; !f.little {
		slices.Reverse(field)
	}
	return field
}

func (f structField) decode(data string) float64 {
	field := []byte(data)
	if !f.little {
		slices.Reverse(field)
	}
	bits := binary.LittleEndian.Uint64(append(field, make([]byte, 8)...))
	switch spare := 64 - 8*min(f.size, 8); {
	case f.kind == 'f':
		return float64(math.Float32frombits(uint32(bits)))
	case f.kind == 'd':
		return math.Float64frombits(bits)
	case f.kind >= 'a': // signed
		return float64(int64(bits<<spare) >> spare)
	}
	return float64(bits)
}

func (m *machine) unpackStruct() int {
	data, at := m.str(2), m.intOr(3, 1)-1
	if at < 0 {
		m.fail("bad argument #3 to 'unpack' (offset must be 1 or greater)")
	}
	var results []lua.LValue
	for f := range m.fields(&at) {
		if f.kind == 'c' && f.size == 0 { // the number before it is its length
			length, given := 0.0, len(results) > 0
			if given {
				length, given = m.toNumber(results[len(results)-1])
			}
			if !given || !(length >= 0) {
				m.fail("format 'c0' needs a previous size")
			}
			f.size, results = int(min(length, math.MaxInt32)), results[:len(results)-1]
		}
		if f.size > len(data)-at {
			m.fail("bad argument #2 to 'unpack' (data string too short)")
		}
		switch f.kind {
		case 'x':
		case 'c':
			results = append(results, m.newString([]byte(data[at:at+f.size])))
		case 's':
			text, _, ended := strings.Cut(data[at:], "\x00")
			if !ended {
				m.spend(len(text))
				m.fail("unfinished string in data")
			}
			results, f.size = append(results, m.newString([]byte(text))), len(text)+1
		default:
			results = append(results, lua.LNumber(f.decode(data[at:at+f.size])))
		}
		if at += f.size; len(results) >= maxResults {
			m.fail("too many results")
		}
	}
	return m.give(append(results, lua.LNumber(at+1))...)
}
