package compat

import (
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestChannelsKeepToTheirScopes(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	cluster.Scope("add", "east:", "us-east")
	cluster.Home("set", "each:", "--each-region")
	dial := func(name string) *resptest.Conn { return resptest.Dial(t, cluster.Node(name).Addr) }
	east, west, publisher := dial("us-east-1"), dial("us-west-1"), dial("us-west-2")
	for _, name := range []string{"east:fares", "each:fares", "fares"} {
		east.Expect("SUBSCRIBE "+name, "*[$subscribe")
	}
	west.Expect("SUBSCRIBE east:fares", "-ERR the channel 'east:fares' is kept in us-east")
	west.Expect("PSUBSCRIBE *", "*[$psubscribe")
	for _, name := range []string{"east:fares", "each:fares", "fares"} {
		publisher.Expect("PUBLISH "+name+" 455", ":0")
	}
	// A PUBLISH that a busy machine has left in doubt is sent again, so a message may come twice.
	until := func(c *resptest.Conn, last string, earlier ...string) {
		t.Helper()
		var heard []string
		for len(heard) == 0 || heard[len(heard)-1] != last {
			v := c.Reply()
			heard = append(heard, string(v.Elems[len(v.Elems)-2].Text))
		}
		if heard = slices.Compact(heard); !slices.Equal(heard, append(earlier, last)) {
			t.Errorf("heard %q", heard)
		}
	}
	until(east, "fares", "east:fares")
	until(west, "fares", "each:fares")

	tracking := dial("us-west-3")
	tracking.Expect("HELLO 3", "%[")
	tracking.Expect("CLIENT TRACKING ON BCAST PREFIX east:", "-ERR keys that begin with")
	tracking.Expect("CLIENT TRACKING ON", "+OK")
	tracking.Send("GET east:1\r\n")
	tracking.Reply()
	if got := resptest.Text(tracking.Reply()); got != ">[$invalidate *[$east:1]]" {
		t.Errorf("a read of another region's key was followed by %s", got)
	}
}
