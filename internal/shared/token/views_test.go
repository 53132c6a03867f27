package token

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestViewsAgreeOnlyIfEachHoldsAsFarAsAllReach(t *testing.T) {
	at := func(now, cut stamp.Time) Token { return Token{Now: now, Cut: stamp.Vector{1: cut}} }
	first := [2]Token{at(20, 10), at(40, 30)}
	for name, c := range map[string]struct {
		second [2]Token
		agree  bool
	}{
		"at the first's limit":          {[2]Token{at(40, 30), at(50, 30)}, true},
		"past its cut":                  {[2]Token{at(40, 31), at(50, 50)}, false},
		"past its time":                 {[2]Token{at(41, 30), at(50, 50)}, false},
		"ending before it":              {[2]Token{at(5, 5), at(50, 9)}, false},
		"from the other side of a loss": {[2]Token{{Era: 7}, at(50, 50)}, false},
	} {
		for _, order := range [][2][2]Token{{first, c.second}, {c.second, first}} {
			var views Views
			for _, view := range order {
				views.Add(&view[0], &view[1])
			}
			if views.Agree() != c.agree {
				t.Errorf("with a second view %s, agreeing is %v", name, views.Agree())
			}
		}
	}
}
