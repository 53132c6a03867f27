package truth

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Value is what the benchmark stores. Its bytes carry a checksum over the key
// too, so damage, truncation and another key's value all show.
type Value struct {
	Run  uint32 // tells this run's writes from those an earlier run left
	Step uint32 // a feed's step, or a count of the writes to a booking's key
	Past Past   // what the writer had seen; for a fare, this includes its own step
	// Written is when, in Unix seconds. It tells a run that overlaps this one from an earlier one.
	Written uint32
}

const (
	sumBytes    = 8
	headerBytes = sumBytes + 4 + 4 + 4 + 2
	markBytes   = 8
)

var le = binary.LittleEndian

// DrawSize draws a value's size from a mix of small, medium and a few large values.
func DrawSize(rng *rand.Rand, mean int) int {
	factor := 10.0
	switch p := rng.IntN(100); {
	case p < 60:
		factor = 1.0 / 3
	case p < 90:
		factor = 4.0 / 3
	case p < 99:
		factor = 10.0 / 3
	}
	return int(float64(mean) * factor * (0.5 + rng.Float64()))
}

// Encode returns v's bytes for key, padded to size with incompressible filler
// drawn from seed. It overwrites room, if that is large enough.
func (v Value) Encode(room []byte, key string, size int, seed uint64) []byte {
	size = max(size, headerBytes+markBytes*len(v.Past))
	b := v.appendHeader(slices.Grow(room[:0], size+8)[:sumBytes])
	for len(b) < size { // Weyl steps, scrambled by a wide multiplication
		seed += 0x9e3779b97f4a7c15
		high, low := bits.Mul64(seed, seed^0xd1342543de82ef95)
		b = le.AppendUint64(b, high^low)
	}
	b = b[:size]
	le.PutUint64(b, checksum(key, b))
	return b
}

func (v Value) appendHeader(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, v.Run), v.Step), v.Written)
	b = le.AppendUint16(b, uint16(len(v.Past)))
	for _, m := range v.Past {
		b = le.AppendUint32(le.AppendUint32(b, m.Feed), m.Step)
	}
	return b
}

// Decode reports whether b is a whole value that was written to key, and returns
// it with its Past appended to room.
func Decode(room Past, key string, b []byte) (v Value, ok bool) {
	if bytes.HasPrefix(b, []byte(jsonStart)) {
		return decodeJSON(room, key, b)
	}
	if len(b) < headerBytes || le.Uint64(b) != checksum(key, b) {
		return v, false
	}
	return readHeader(room, b)
}

func readHeader(room Past, b []byte) (v Value, ok bool) {
	v.Run, v.Step, v.Past = le.Uint32(b[sumBytes:]), le.Uint32(b[sumBytes+4:]), room
	v.Written = le.Uint32(b[sumBytes+8:])
	marks, rest := int(le.Uint16(b[sumBytes+12:])), b[headerBytes:]
	for ; marks > 0 && len(rest) >= markBytes; marks, rest = marks-1, rest[markBytes:] {
		v.Past = append(v.Past, Mark{le.Uint32(rest), le.Uint32(rest[4:])})
	}
	return v, marks == 0
}

func checksum(key string, b []byte) uint64 {
	return xxhash.Sum64String(key) ^ xxhash.Sum64(b[sumBytes:])
}
