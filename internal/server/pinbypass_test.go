package server

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A bypass with no time is of a fallback that no server has heard of yet, so it counts as made now.
func TestAPinIsRefusedForASecondFallbackLongAfterItsHeaders(t *testing.T) {
	c := start(t).dial()
	mark, bypass := textOf(t, c, "WP.PIN", "new"), token.BypassOf([]byte("fare"))
	for age, want := range map[stamp.Time]string{
		0:                 "$" + mark,
		40 * stamp.Second: "-ERR the stream's header cannot stand for this session: it has since used a row",
	} {
		header := testutil.Must(token.Parse([]byte(textOf(t, c, "WP.SET", "k", "v", bypass, "ID", "*"))))
		header.Bypass.At -= age
		c.Expect("WP.PIN "+header.String()+"."+bypass+" "+header.String()+"."+mark, want)
	}
}
