package relay

import (
	"testing"
	"time"
)

func TestWhenARelayHangs(t *testing.T) {
	const ms, never = time.Millisecond, time.Second
	for name, c := range map[string]struct {
		round, span, gap, want time.Duration
		reading                bool
	}{
		"on a calm machine":             {gap: 4 * ms, want: 36 * ms},
		"on one that is idle in rounds": {round: idleRound, gap: idleRound, want: 36 * ms},
		"on a saturated one":            {round: 12 * ms, span: 10 * ms, gap: 12 * ms, want: 168 * ms},
		"while the node stalls too":     {gap: 50 * ms, want: 250 * ms},
		"that is behind, and reading":   {gap: 4 * ms, reading: true, want: never},
	} {
		var h hang
		var position uint32
		var passed time.Duration
		for changed := false; !changed && passed < never; {
			if passed += c.gap; c.reading {
				position++
			}
			changed = h.look(position, true, c.round, c.span, func() time.Time { return time.Unix(0, int64(passed)) })
		}
		if passed != c.want {
			t.Errorf("a relay %s was left after %v, want %v", name, passed, c.want)
		}
		if h.look(position+1, true, c.round, c.span, time.Now) == c.reading || h.hung {
			t.Errorf("a relay %s was not taken back", name)
		}
	}
}
