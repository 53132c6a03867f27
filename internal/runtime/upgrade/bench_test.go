package upgrade

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// oldSets returns a frame of a log with so many sets, whose writers had been to six regions.
func oldSets(sets, valueBytes int) []byte {
	const now, step = 2 * 1_800_000_000_000_000, 2*3000 + 1
	body := []byte{0, 0, 0, byte(sets), byte(sets)}
	for i := range sets {
		body = binary.AppendUvarint(append(body, 1, 0, 2), uint64(step+now*max(1-i, 0)))
		body = append(binary.AppendUvarint(body, step), 1<<6-1)
		for range 6 + 1 {
			body = binary.AppendUvarint(body, step*10+1)
		}
		body = fmt.Appendf(append(body, "randomly"...), "\x00\x00\x10booking:%08d", i)
		body = append(binary.AppendUvarint(body, uint64(valueBytes)), make([]byte, valueBytes)...)
	}
	return append(binary.LittleEndian.AppendUint32([]byte{0, 0, 0}, uint32(len(body))), body...)
}

// A conversion makes two such passes.
func BenchmarkConvert(b *testing.B) {
	for _, valueBytes := range []int{8, 100, 1000} {
		b.Run(fmt.Sprint(valueBytes), func(b *testing.B) {
			batch, converter, size := oldSets(6, valueBytes), NewBatches(new(topology.Map)), 0
			converter.PastFirstRelease = true
			b.SetBytes(int64(len(batch)))
			for b.Loop() {
				size = len(testutil.Must(converter.Convert(batch)))
			}
			b.ReportMetric(float64(size)/float64(len(batch)), "growth")
		})
	}
}
