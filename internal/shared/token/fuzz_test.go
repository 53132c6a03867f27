package token

import (
	"encoding/binary"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func FuzzParse(f *testing.F) {
	const now = 1_800_000_000 * stamp.Second
	sample := Token{Cluster: 7, Era: now - stamp.Second, Now: now, Cut: stamp.Vector{now - 5, 0, now - 70_000}}
	for i := range stamp.Time(MaxRecent + 1) {
		text := sample.String()
		raw, _ := encoding.DecodeString(text)
		f.Add([]byte(text + "." + New))
		f.Add(raw[:len(raw)-sumBytes])
		sample.Cross(i * now / MaxRecent)
		sample.Wrote(Write{Safe: now + i, Tag: uint16(i), Region: stamp.Region(i % 3)})
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		// Chance would never pass the checksum, so the input is also tried as a body.
		sealed := binary.LittleEndian.AppendUint32(append([]byte(nil), input...), checksum(input))
		for _, text := range [][]byte{input, encoding.AppendEncode(nil, sealed)} {
			parsed, err := Parse(text)
			if err != nil {
				continue
			}
			if again, err := Parse(parsed.Append(nil)); err != nil || again != parsed {
				t.Fatalf("%q is %+v, but written and read again it is %+v, %v", text, parsed, again, err)
			}
			if past := parsed.Past(); past.Max() > parsed.Now {
				t.Fatalf("%q has a past later than its own time: %+v", text, parsed)
			}
		}
	})
}
