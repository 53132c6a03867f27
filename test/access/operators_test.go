package access

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestNamedUserSeesNothingOfOtherConnections(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.run("user set shop --read-write own:")
	c, all := r.logIn("shop"), r.logIn("default")
	for _, command := range []string{"SLOWLOG GET", "slowlog len", "SLOWLOG RESET", "CLIENT LIST", "client list"} {
		c.Expect(command, "-NOPERM")
		if got := resptest.Text(all.Do(strings.Fields(command)...)); strings.HasPrefix(got, "-") {
			t.Errorf("the default user's %s gave %s", command, got)
		}
	}
}
