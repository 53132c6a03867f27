package mvcc

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestItemsAreVarints(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		item := r.Uint64() >> r.IntN(65)
		data := appendItem([]byte{1}, item)[1:]
		if want := binary.AppendUvarint(nil, item); !bytes.Equal(data, want) {
			t.Fatalf("%d is written as %x, want %x", item, data, want)
		}
		data = binary.LittleEndian.AppendUint64(data, r.Uint64()|r.Uint64())
		data = data[r.IntN(2):][:r.IntN(len(data))]
		want, size := binary.Uvarint(data)
		if got, n := firstItem(data); got != want || n != max(size, 0) {
			t.Fatalf("%x is read as %d in %d bytes, want %d in %d", data, got, n, want, size)
		}
	}
}
