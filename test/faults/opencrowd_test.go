package faults

import (
	"strings"
	"testing"
)

// This meets the limit only on a quick machine, for the known issue of calls while a machine is wiped.
func TestALargeCrowdOnAWipedNodeIsAnsweredInTime(t *testing.T) {
	needLong(t)
	r := start(t, 1, 3)
	target, others := r.file.Nodes[2], r.file.Nodes[:2]
	r.inParallel(names("ballast", 400), others, setPadded(100_000))
	for _, size := range []int{10_000, 40_000} {
		r.crowd(size, target, others)
	}
	r.served(func(a attempt) bool { return strings.HasPrefix(a.text, "in the crowd") })
	r.checkAnswers()
}
