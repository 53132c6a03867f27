package faults

import (
	"strings"
	"testing"
)

// A TTL that is over is a delete, which no concurrent change of the TTL undoes.
func TestAValueEndedByATTLInThePastStaysGone(t *testing.T) {
	r := start(t, 2, 3)
	east, west := r.connect(r.nodesIn("us-east")[0]), r.connect(r.nodesIn("us-west")[0])
	endings := map[string]string{"a": "EXPIRE a 0", "b": "PEXPIREAT b 5000", "c": "GETEX c EXAT 5", "d": "MULTI,PEXPIRE d -1,EXEC"}
	for key := range endings {
		r.say(east, "SET "+key+" old EX 1000")
		r.eventually("the other region has the value", func() bool { return r.say(west, "GET "+key) == "$old" })
	}
	r.fault("cut", "us-west")
	for key, ending := range endings {
		r.eventually("the value is ended", func() bool {
			for command := range strings.SplitSeq(ending, ",") {
				_, err := east.Do(patience, strings.Fields(command)...)
				r.must(err)
			}
			return r.say(east, "GET "+key) == "_"
		})
	}
	ended := r.clusterTime(r.nodesIn("us-east")[0]).Add(ttlLimit)
	r.eventually("the other region's changes come later", func() bool { return r.clusterTime(r.nodesIn("us-west")[0]).After(ended) })
	for key := range endings {
		if got := r.say(west, "EXPIRE "+key+" 2000"); got != ":1" {
			t.Fatalf("the region that is cut off got %s", got)
		}
	}
	r.say(west, "SET last 1")
	r.fault("heal")
	r.eventually("the changes have arrived", func() bool { return r.say(east, "GET last") == "$1" })
	for key, ending := range endings {
		if got := r.say(east, "GET "+key); got != "_" {
			t.Errorf("after %s, the value came back as %s", ending, got)
		}
	}
}
