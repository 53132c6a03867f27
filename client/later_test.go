package client

import (
	"math/rand/v2"
	"testing"
)

func TestOvertakenCallsAreFoundInAnyOrderAndOnce(t *testing.T) {
	var o overtaken
	calls := make([]call, 200)
	for first := 0; first < len(calls); first += 50 {
		for i := range 50 {
			o.add(&calls[first+i])
		}
		for left, i := range rand.Perm(50) {
			if number := int64(first + i); o.take(number) != &calls[number] || o.take(number) != nil || o.count != 49-left {
				t.Fatalf("call %d was not taken exactly once, or %d are counted", number, o.count)
			}
		}
		if len(o.calls) != 0 || o.take(-2) != nil || o.take(int64(first+50)) != nil {
			t.Fatalf("%d places are kept with no call waiting, or one was made up", len(o.calls))
		}
	}
}
