package server

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/overload/overloadtest"
)

func TestOverloadTurnsAwayOnlyFirstCalls(t *testing.T) {
	r := start(t)
	c := r.dial()
	begun := string(c.Do("WP.SET", "k", "v", "new", "ID", "*").Text)
	ticket := string(c.Do("WP.LOAD", "row", begun).Elems[2].Text)

	overloadtest.Shut(&r.gate)
	for _, first := range []string{
		"WP.GET k new", "WP.MGET k j new", "WP.VIEW k new", "WP.LOAD k new",
		"WP.SET k other new ID *", "WP.DEL k new ID *", "WP.ATOMIC new ID * DEL k",
	} {
		c.Expect(first, "-BUSY new sessions")
	}
	c.Expect("GET k", "$v")
	c.Expect("SET plain v", "+OK")
	c.Expect("WP.MERGE new", "$")
	c.Expect("WP.FILL row v new "+ticket, "$")
	if got := afterToken(c.Do("WP.GET", "k", begun)); got != "*[$v]" {
		t.Errorf("a session under way read %s", got)
	}
}
