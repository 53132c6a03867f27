package server

import (
	"testing"
	"time"
)

func TestInputOutlastsOneTimeoutOfAnyLengthButNotTwo(t *testing.T) {
	for _, c := range []struct {
		millis  []time.Duration
		tooLong bool
	}{
		{[]time.Duration{88}, false},
		{[]time.Duration{2, 105, 3}, false},
		{[]time.Duration{5000}, false},
		{[]time.Duration{30, 30, 30}, false},
		{[]time.Duration{30, 30, 30, 30}, true},
		{[]time.Duration{88, 88}, true},
	} {
		var waits timeouts
		for _, m := range c.millis {
			waits.add(m * time.Millisecond)
		}
		if waits.tooLong() != c.tooLong {
			t.Errorf("after timeouts of %d ms, tooLong is %v", c.millis, !c.tooLong)
		}
	}
}
