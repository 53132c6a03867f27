package faults

import (
	"slices"
	"strings"
	"testing"
)

// Each write names two keys on different nodes, and the group of the second is out.
func TestARefusedTransactionLeavesNothingToSee(t *testing.T) {
	t.Parallel()
	r := start(t, 1, 6)
	holders := r.holders()
	group := holders("hold")
	fares := slices.DeleteFunc(names("fare", 40), func(key string) bool { return slices.Contains(holders(key), group[0]) })
	c := r.connect(r.node(holders(fares[0])[0]))
	r.say(c, "SET hold 12A")
	for _, victim := range group[1:] {
		r.fault("kill", victim)
	}
	for _, write := range []string{"WP.ATOMIC new ID * SET " + fares[0] + " 455 SET hold 12B", "MULTI,SET " + fares[1] + " 455,EXPIRE hold 600,EXEC"} {
		for command := range strings.SplitSeq(write, ",") {
			_, err := c.Do(patience, strings.Fields(command)...)
			r.must(err)
		}
	}
	for _, victim := range group[1:] {
		r.fault("restart", victim)
	}
	r.ready(group...)
	for command, want := range map[string]string{"KEYS *": "*[$hold]", "SCAN 0 COUNT 1000": "*[$0 *[$hold]]", "DBSIZE": ":1", "TTL hold": ":-1"} {
		if got := r.say(c, command); got != want {
			t.Errorf("%s gave %s, want %s", command, got, want)
		}
	}
}
