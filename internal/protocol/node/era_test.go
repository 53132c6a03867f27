package node

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const hour = 3600 * stamp.Second

func nodeInEra(now, era stamp.Time) *Node {
	n := assemble()
	n.clock.Start(0, now, 0)
	n.clock.Adopt(now)
	n.env.Now, n.env.Era = now, era
	return n
}

func TestAnEraFromTheFutureSettles(t *testing.T) {
	for _, c := range []struct {
		name           string
		now, era, want stamp.Time
	}{
		{"the clock dated a loss of its own", 2 * hour, hour, 9*hour + 1},
		{"the clock is behind the teller's", hour, 8 * hour, 9*hour + 1},
		{"both clocks are behind the last era", 2 * hour, 9*hour - 1, 9 * hour},
	} {
		teller, hearer := nodeInEra(2*hour, 9*hour), nodeInEra(c.now, c.era)
		for range 5 {
			for _, pair := range [][2]*Node{{teller, hearer}, {hearer, teller}} {
				from := pair[0].env
				pair[1].hearEra(&wire.Ping{Report: clock.Report{Time: from.Now, Agreed: true}, Era: from.Era})
			}
		}
		if teller.env.Era != c.want || hearer.env.Era != c.want {
			t.Errorf("when %s, the eras are %d and %d, not %d", c.name, teller.env.Era, hearer.env.Era, c.want)
		}
	}
}
