package relay

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// The node writes over each buffer that it gets back, while the numbers wrap round and the slots grow.
func TestKeptBatchesOutlastTheNodesBuffers(t *testing.T) {
	const first = 1<<32 - 500
	p, rng := &path{sent: first, acked: first}, rand.New(rand.NewPCG(1, 2))
	var want [][]byte
	var buffer []byte
	for step := range 5000 {
		buffer = append(buffer, bytes.Repeat([]byte{byte(step)}, 1+rng.IntN(300))...)
		want = append(want, bytes.Clone(buffer))
		p.sent++
		buffer = p.keep(buffer, 0)
		if stalled := step%1000 > 700; stalled {
			continue
		}
		for left := rng.IntN(6); len(want) > left; want = want[1:] {
			if got := p.pop(); !bytes.Equal(got, want[0]) {
				t.Fatalf("batch %d came back as %x", p.acked, got)
			}
		}
		if len(want) == 0 && (p.keptBytes() != 0 || len(p.slots) > maxIdleSlots) {
			t.Fatalf("an empty path counts %d bytes, and has %d slots", p.keptBytes(), len(p.slots))
		}
	}
}
