package pack

import (
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

// A packed value, which journals hold too, begins with its dictionary's ID. If that is zero,
// a block of S2 follows. Otherwise the value's size does, as a varint, and then such a block
// in the dictionary's Huffman code. A block begins with that size too.
const idBytes = 6

// DictionaryOf returns the ID that a packed value begins with.
func DictionaryOf(packed []byte) ID {
	var id [8]byte
	copy(id[:idBytes], packed)
	return ID(binary.LittleEndian.Uint64(id[:]))
}

// Size returns the size that a packed value expands to, or zero if its header is damaged.
func Size(packed []byte) int {
	size, n := binary.Uvarint(packed[min(idBytes, len(packed)):])
	if n <= 0 || size > MaxBytes {
		return 0
	}
	return int(size)
}

// blocks has buffers for what lies between the two stages of an expansion.
var blocks = sync.Pool{New: func() any { return new([]byte) }}

// expand fills value, which has the Size of packed. It takes no more room than that needs,
// whatever packed holds.
func (d *dictionary) expand(value, packed []byte) error {
	block, decode := packed[idBytes:], s2.Decode
	if d.id != 0 {
		room, most := blocks.Get().(*[]byte), s2.MaxEncodedLen(len(value))
		defer blocks.Put(room)
		*room = slices.Grow(*room, most)
		_, n := binary.Uvarint(block)
		var err error
		if block, err = d.decoder.Decompress1X((*room)[:0:most], block[n:]); err != nil {
			return ErrDamaged
		}
		decode = d.text.Decode
	}
	if size, err := s2.DecodedLen(block); err != nil || size != len(value) {
		return ErrDamaged
	}
	if _, err := decode(value, block); err != nil {
		return ErrDamaged
	}
	return nil
}

// pack shows the packed form of a value to use, which must not keep it.
func (d *dictionary) pack(value []byte, use func(packed []byte)) {
	c := coroutines.Get().(*coroutine)
	c.with, c.value = d, value
	packed, _ := c.next()
	c.value = nil
	use(packed)
	coroutines.Put(c)
}

// coroutine runs an encoder on a stack of its own. S2 keeps a table of 64 KiB there, which
// would otherwise grow the stack of each of a node's thousands of connections.
type coroutine struct {
	*encoder
	next func() ([]byte, bool)
}

var coroutines = sync.Pool{New: func() any {
	e := &encoder{code: huff0.Scratch{Reuse: huff0.ReusePolicyMust}}
	next, stop := iter.Pull(func(yield func([]byte) bool) {
		for yield(e.encode()) {
		}
	})
	c := &coroutine{e, next}
	runtime.AddCleanup(c, func(stop func()) { stop() }, stop)
	return c
}}

type encoder struct {
	with  *dictionary
	value []byte
	// code has the table of codeOf.
	code          huff0.Scratch
	codeOf        *dictionary
	block, packed []byte
}

// encode does without the dictionary if that one's code would lengthen the value.
func (e *encoder) encode() []byte {
	if d := e.with; d.id != 0 {
		if e.codeOf != d {
			e.code.TransferCTable(d.code)
			e.codeOf = d
		}
		e.block = d.text.Encode(e.block, e.value)
		if coded, _, err := huff0.Compress1X(e.block, &e.code); err == nil {
			e.packed = append(binary.AppendUvarint(e.begin(d.id), uint64(len(e.value))), coded...)
			return e.packed
		}
	}
	e.block = s2.Encode(e.block, e.value)
	e.packed = append(e.begin(0), e.block...)
	return e.packed
}

func (e *encoder) begin(id ID) []byte {
	return binary.LittleEndian.AppendUint64(e.packed[:0], uint64(id))[:idBytes]
}
