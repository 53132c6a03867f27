package relay

import (
	"bytes"
	"math"
	"testing"
)

func TestKeptBatchesComeBackWholeHoweverManyWait(t *testing.T) {
	batch := func(number uint32) []byte { return bytes.Repeat([]byte{byte(number)}, int(number%251)) }
	p := &path{sent: math.MaxUint32 - 40, acked: math.MaxUint32 - 40}
	for waiting := range 20 {
		for range waiting {
			p.sent++
			p.keep(batch(p.sent), 0)
		}
		for range waiting {
			if got := p.pop(); !bytes.Equal(got, batch(p.acked)) {
				t.Fatalf("batch %d of %d that waited is %v", p.acked, waiting, got)
			}
		}
	}
}
