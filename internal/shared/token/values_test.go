package token

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestValuesAreFoundInEveryShapeOfToken(t *testing.T) {
	const now = 1<<56 - 1
	wrote := Token{Cluster: 1, Now: 1000}
	wrote.Wrote(Write{Safe: 1000, Region: 7})
	largest := Token{
		Cluster: 1, Era: now, Now: now, Cut: stamp.Vector{1, 1, 1, 1, 1, 1}, Bypass: everyKey,
		Restart: now - 1, Previous: now - 9, Before: stamp.Vector{now - 2, now - 2, now - 2, now - 2, now - 2, now - 2},
	}
	for _, want := range []Token{{Cluster: 1}, {Cluster: 1, Now: 9, Visited: 0xff}, {Cluster: 1, Now: 9, Cut: stamp.Vector{7: 9}}, wrote, largest} {
		for _, want.Values = range []bool{false, true} {
			text := want.String()
			if got, err := Parse([]byte(text)); err != nil || got != want || len(text) > 171 {
				t.Errorf("%s is %+v, %v; want %+v", text, got, err, want)
			}
			joined := Among + BypassOf(nil) + "." + text + "." + (&Token{Cluster: 1, Era: want.Era}).String()
			if merged, err := Parse([]byte(joined)); err != nil || merged.Values != want.Values || HasValues(joined) != want.Values {
				t.Errorf("%s has Values %v, and shows %v: %v", joined, merged.Values, HasValues(joined), err)
			}
		}
	}
}
