package mvcc

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A history's items are varints of three to six bytes, by chance, so a loop over the bytes of each
// ends in a branch that the processor cannot foresee. These two take eight bytes at once.

// continued has the bit of each byte which says that another follows.
const continued = 0x8080808080808080

// firstItem is binary.Uvarint, but that n is never negative.
func firstItem(data []byte) (item uint64, n int) {
	var word uint64
	if len(data) >= 8 {
		word = le.Uint64(data)
	} else if n := len(data); n >= 4 { // two halves that overlap
		word = uint64(le.Uint32(data)) | uint64(le.Uint32(data[n-4:]))<<(8*(n-4)&63)
	} else {
		word = continued
	}
	last := bits.TrailingZeros64(^word & continued)
	if n = last/8 + 1; n > min(len(data), 8) {
		item, n = binary.Uvarint(data)
		return item, max(n, 0)
	}
	word &= (2<<(last&63) - 1) &^ continued
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4, n
}

// appendItem is binary.AppendUvarint, but may also change the next bytes of dst's array.
func appendItem(dst []byte, item uint64) []byte {
	if item >= 1<<56 {
		return binary.AppendUvarint(dst, item)
	}
	word := item&0x000000000fffffff | item<<4&0x0fffffff00000000
	word = word&0x00003fff00003fff | word<<2&0x3fff00003fff0000
	word = word&0x007f007f007f007f | word<<1&0x7f007f007f007f00
	followed := (bits.Len64(word|1) - 1) / 8
	dst = slices.Grow(dst, 8)
	le.PutUint64(dst[len(dst):len(dst)+8], word|continued&(1<<(8*followed&63)-1))
	return dst[:len(dst)+followed+1]
}
