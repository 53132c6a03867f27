package trunk

import (
	"testing"
	"time"
)

func TestOnlyShortSilencesInARowCountAsAStutter(t *testing.T) {
	for name, c := range map[string]struct {
		apart        time.Duration
		stalls, want bool
	}{
		"short silences in a row": {apart: time.Second, want: true},
		"rare ones":               {apart: 2 * vainDoubtEvery},
		"cuts in a row":           {apart: time.Second, stalls: true},
	} {
		var p path
		now := time.Minute
		for range 10 {
			if now += c.apart; c.stalls {
				p.stalledAt = now
			}
			p.doubtedAt = now
			p.hear(new(lane), now+tickEvery)
		}
		if p.stutters(now+tickEvery) != c.want || p.stutters(now+3*vainDoubtEvery) {
			t.Errorf("after %s, the doubts in vain count for %v more", name, p.vainUntil-now)
		}
	}
}
