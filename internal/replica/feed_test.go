package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/stamp"
)

func TestReachAllowsTheThirdSeatAHeartbeat(t *testing.T) {
	const far = 1
	for name, c := range map[string]struct {
		watermarks [3]stamp.Time
		want       stamp.Time
	}{
		"all level":           {[3]stamp.Time{100 * ms, 100 * ms, 100 * ms}, 100 * ms},
		"one slightly behind": {[3]stamp.Time{105 * ms, 100 * ms, 97 * ms}, 97 * ms},
		"one stopped":         {[3]stamp.Time{105 * ms, 100 * ms, 20 * ms}, 96 * ms},
		"two never heard":     {[3]stamp.Time{105 * ms, 0, 0}, 0},
	} {
		for turn := range c.watermarks {
			s := &Seat{env: &Env{Tuning: Tuning{Heartbeat: 4 * ms}}}
			s.watermark[far] = c.watermarks[turn]
			for _, j := range s.others() {
				s.peers[j].progress.Watermark[far] = c.watermarks[(turn+j)%3]
			}
			if reach, _ := s.Reach(); reach[far] != c.want {
				t.Errorf("%s, seen from seat %d: reach %d, want %d", name, turn, reach[far], c.want)
			}
		}
	}
}
