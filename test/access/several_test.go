package access

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestADecisionNeedsBothGrantsForEachOfItsKeys(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.run("user set shop --read-write wa --read fare: --write log:")
	c, all := r.logIn("shop"), r.logIn("default")
	// A group's key begins with the granted prefix, but goes by the group's name.
	for _, key := range []string{"fare:{wa}", "log:{wa}", "waypoint:group:secret{wa}"} {
		all.Expect("SET "+key+" hidden", "+OK")
		for _, command := range []string{
			"RENAME KEY wa", "RENAME wa KEY", "MSETNX wa 1 KEY 1", "HOLDALL wa v 0 KEY",
			"WP.DO wa new ID * MSET 1 KEY 1", "WP.DO wa new ID * RENAME KEY", "WP.DO wa new ID * WITH 1 KEY EVAL return(redis.call('GETSET',KEYS[2],1))",
			"EVAL return(redis.call('GETSET',KEYS[2],1)) 2 wa KEY", "EVAL return(redis.call('GETSET',ARGV[1],1)) 1 wa KEY",
		} {
			command = strings.ReplaceAll(command, " KEY", " "+key)
			if got := resptest.Text(c.Do(strings.Fields(command)...)); !strings.HasPrefix(got, "-NOPERM") && !strings.Contains(got, "must declare") {
				t.Errorf("%q gave %q", command, got)
			}
		}
		all.Expect("GET "+key, "$hidden")
	}
}
