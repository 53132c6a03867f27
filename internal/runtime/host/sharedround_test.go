package host

import (
	"testing"
	"time"
)

func TestASharedRoundGoesByTheMonotonicClock(t *testing.T) {
	const round = 3 * time.Millisecond
	now := time.Now()
	begins, rest := nextSharedRound(now, round)
	if !begins.Equal(now.Truncate(round).Add(round)) || rest <= 0 || rest > round {
		t.Errorf("after %v it begins at %v, in %v", now, begins, rest)
	}
	if begins == begins.Round(0) { //nolint:staticcheck // only == sees the monotonic reading
		t.Error("it goes by the wall clock alone, which may step back")
	}
}
