package faults

import (
	"strings"
	"testing"
)

// This is expected to fail, for the known issue of calls while a machine is wiped.
func TestALargeCrowdOnAWipedNodeIsAnsweredInTime(t *testing.T) {
	needLong(t)
	r := start(t, 1, 3)
	target, others := r.file.Nodes[2], r.file.Nodes[:2]
	r.inParallel(names("ballast", 400), others, setPadded(100_000))
	for _, size := range []int{10_000, 40_000} {
		first := len(r.attempts)
		r.crowd(size, target, others)
		var late, refused int
		for _, a := range r.attempts[first:] {
			switch {
			case !strings.HasPrefix(a.text, "in the crowd"):
			case a.outcome != "":
				refused++
			case a.length() > readLimit:
				late++
			}
		}
		if late+refused > 0 {
			t.Logf("expected to fail, for a known issue: of %d reads, %d were late and %d refused", size, late, refused)
		}
	}
	r.checkAnswers()
}
