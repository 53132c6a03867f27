package server

import (
	"testing"
	"time"
)

func TestInputOutlastsOneTimeoutOfAnyLengthButNotTwo(t *testing.T) {
	for _, c := range []struct {
		millis  []int
		tooLong bool
	}{
		{[]int{88}, false},
		{[]int{2, 105, 3}, false},
		{[]int{5000}, false},
		{[]int{30, 30, 30}, false},
		{[]int{30, 30, 30, 30}, true},
		{[]int{88, 88}, true},
	} {
		var waits timeouts
		for _, m := range c.millis {
			waits.add(time.Duration(m) * time.Millisecond)
		}
		if waits.tooLong() != c.tooLong {
			t.Errorf("after timeouts of %d ms, tooLong is %v", c.millis, !c.tooLong)
		}
	}
}
