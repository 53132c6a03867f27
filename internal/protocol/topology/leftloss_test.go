package topology

import (
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestLeftLossesAreBoundedAndNeverForgotten(t *testing.T) {
	var list []LeftLoss
	for at := stamp.Time(1); at < 3*MaxScopes; at++ {
		list = withLoss(list, LeftLoss{Prefix: fmt.Sprintf("%d:", at), At: at})
		if len(list) > MaxScopes {
			t.Fatalf("the list has %d entries", len(list))
		}
		for old := stamp.Time(1); old <= at; old++ {
			if !slices.ContainsFunc(list, func(l LeftLoss) bool { return l.Covers(fmt.Appendf(nil, "%d:key", old)) && l.At >= old }) {
				t.Fatalf("loss %d was forgotten at loss %d", old, at)
			}
		}
	}
}
