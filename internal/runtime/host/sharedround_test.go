package host

import (
	"testing"
	"time"
)

func TestASharedRoundGoesByTheMonotonicClock(t *testing.T) {
	const round = 3 * time.Millisecond
	now := time.Now()
	begins, rest := nextSharedRound(now, now, round)
	if !begins.Equal(now.Truncate(round).Add(round)) || rest <= 0 || rest > round {
		t.Errorf("after %v it begins at %v, in %v", now, begins, rest)
	}
	if begins == begins.Round(0) { //nolint:staticcheck // only == sees the monotonic reading
		t.Error("it goes by the wall clock alone, which may step back")
	}
}

func TestANodeThatOverrunsJoinsTheRoundUnderWay(t *testing.T) {
	const ms, round = time.Millisecond, 4 * time.Millisecond
	last := time.Unix(1000, 0)
	for _, c := range []struct{ took, begins, rest time.Duration }{
		{-ms, 0, ms}, // a signal has cut its sleep short
		{3 * ms, round, ms},
		{5 * ms, round, 0},
		{7 * ms, round, 0},
		{41 * ms, 10 * round, 0},
	} {
		if begins, rest := nextSharedRound(last, last.Add(c.took), round); begins.Sub(last) != c.begins || rest != c.rest {
			t.Errorf("after %v the next begins at %v, with a rest of %v", c.took, begins.Sub(last), rest)
		}
	}
}
