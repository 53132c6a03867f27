package token

import (
	"encoding/binary"
	"strings"
)

// A token with Values pads the varint of its era with a zero byte. A new format would have done too, but
// earlier Go clients cannot merge tokens of one, and they read the padded varint as any other.

// HasValues reports whether any of the tokens that a text joins has Values.
func HasValues(text string) bool {
	for part := range strings.SplitSeq(text, ".") {
		var t Token
		var buf [2 * maxBytes]byte
		if t.parseOne(append(buf[:0], part...)) == nil && t.Values {
			return true
		}
	}
	return false
}

func (t *Token) appendEra(b []byte) []byte {
	if b = binary.AppendUvarint(b, uint64(t.Era)); t.Values {
		b[len(b)-1] |= 0x80
		b = append(b, 0)
	}
	return b
}

func isPadded(varint []byte) bool { return len(varint) > 1 && varint[len(varint)-1] == 0 }
