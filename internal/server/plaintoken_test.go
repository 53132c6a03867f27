package server

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestPlainCommandsContinueATokenAndGiveOne(t *testing.T) {
	s := start(t)
	c, other := s.dial(), s.dial()
	written := textOf(t, other, "WP.SET", "fare", "480", textOf(t, c, "WP.TOKEN"), "ID", "*")
	c.Expect("WP.TOKEN "+written, "$")
	c.Expect("SET fare 399", "+OK")
	expectAfterToken(t, other, "WP.GET fare "+textOf(t, c, "WP.TOKEN"), "*[$399]")

	future := testutil.Must(token.Parse([]byte(written)))
	foreign := future
	future.Now += 3600 * stamp.Second
	foreign.Cluster++
	for _, bad := range []string{"fare", future.String(), foreign.String(), token.Among + foreign.String(), written + "."} {
		c.Expect("WP.TOKEN "+bad, "-BADTOKEN")
	}
	c.Expect("WP.TOKEN new new", "-ERR wrong number")
	for _, good := range []string{"new", written + ".new", written + ".open.new"} {
		expectAfterToken(t, other, "WP.GET fare "+textOf(t, c, "WP.TOKEN", good), "*[$399]")
	}
	c.Expect("GET fare", "$399")
}
