package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// A forged write claims a time in the reader's region's outage. The reader is lifted past that
// to the watermark, which no journal shows yet; see open_test.go.
func TestAReaderOfAClaimedTimeOutlivesARestart(t *testing.T) {
	expectFailure(t, "needless LOST", "needless LOST", Chaos, []int{3, 3}, overlookCuts, func(w *world) {
		near, far := w.regions[0][0], w.regions[1]
		for round := range 32 {
			w.runFor(w.between(second, 2*second))
			stopAll(far)
			w.runFor(500 * ms)
			claim := w.must(near, "other", gateway.Op{Kind: gateway.Set}).Token
			claim.Now, claim.Cut[1], claim.Visited = near.clock(), near.clock(), 3
			write := w.made(w.forgedCall(near, &claim, gateway.Set, fare))
			startAll(far)
			w.awaitReady()
			// The claim is passed on only until the write has settled.
			var lifted []*call
			for end := w.now + second; len(lifted) <= round%4 && w.now < end; w.runFor(5 * ms) {
				if read := w.get(far[0], fare, newSession()); read.op.Err == nil && read.got[0] == write.write.number {
					lifted = append(lifted, read)
				}
			}
			w.restartInFull()
			for _, read := range lifted {
				w.expect(nil, w.get(far[0], fare, read.session))
			}
		}
	})
}
