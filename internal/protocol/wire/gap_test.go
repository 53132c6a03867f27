package wire

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAReleasedGapHasOneEndForEveryRegion(t *testing.T) {
	want, high := Gap{Low: stamp.Vector{1: 100, 2: 200}}, stamp.Vector{700, 800, 900}
	want.Ends[1], want.Ends[2] = high, high
	var released codec
	released.vector(&want.Low)
	released.vector(&high)

	got, c := Gap{Ends: [stamp.MaxRegions]stamp.Vector{3: high}}, codec{buf: released.buf, reading: true}
	if c.gap(&got); !c.done() || got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
