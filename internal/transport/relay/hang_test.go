package relay

import (
	"testing"
	"time"
)

func TestWhenARelayHangs(t *testing.T) {
	const ms, never = time.Millisecond, time.Second
	for name, c := range map[string]struct {
		round, gap, want  time.Duration
		reading, runnable bool
	}{
		"on a calm machine":             {gap: 4 * ms, want: 28 * ms},
		"on one that is idle in rounds": {round: idleRound, gap: idleRound, want: 36 * ms},
		"on a saturated one":            {round: 12 * ms, gap: 12 * ms, want: 60 * ms},
		"while the node stalls too":     {gap: 50 * ms, want: 250 * ms},
		"that is behind, and reading":   {gap: 4 * ms, reading: true, want: never},
		"that waits for a processor":    {gap: 4 * ms, runnable: true, want: never},
	} {
		var h hang
		var position uint32
		var passed time.Duration
		for changed := false; !changed && passed < never; {
			if passed += c.gap; c.reading {
				position++
			}
			changed = h.look(position, true, c.round, func() time.Time { return time.Unix(0, int64(passed)) }, func() bool { return c.runnable })
		}
		if passed != c.want {
			t.Errorf("a relay %s was left after %v, want %v", name, passed, c.want)
		}
		if h.look(position+1, true, c.round, time.Now, nil) == (c.want == never) || h.hung {
			t.Errorf("a relay %s was not taken back", name)
		}
	}
}
