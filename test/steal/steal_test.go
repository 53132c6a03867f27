package steal

import "testing"

func TestIdleCoresDoNotDiluteTheShare(t *testing.T) {
	earlier := parse("cpu  100 0 50 9000 5 0 10 40 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\n")
	later := parse("cpu  120 0 54 12000 95 0 11 115 7 0\ncpu0 9 9 9 9 9 9 9 9 0 0\n")
	if got := later.ShareSince(earlier); got != 0.75 {
		t.Errorf("the share is %v, want 0.75", got)
	}
	if got := parse("").ShareSince(parse("")); got != 0 {
		t.Errorf("with no counts the share is %v", got)
	}
}
