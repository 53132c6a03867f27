package access

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestWatchesKeepToTheGrants(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.run("user set shop --read wa --read fare: --write log:")
	c, all := r.logIn("shop"), r.logIn("default")
	for _, topic := range []string{"KEY secret", "KEY fare:1 log:1", "PREFIX fare", "PREFIX log:", "KEY waypoint:group:secret"} {
		c.Expect("WP.WATCH new "+topic, "-NOPERM")
	}

	// The prefix is granted, but a group's key goes by the group's name. These share a shard, and so come in order.
	writes := []string{"waypoint:group:secret{a}", "wagon{a}"}
	for e, err := range r.client("shop").Watch(client.WithSession(t.Context(), client.NewSession()), client.WatchOptions{Prefix: "wa"}) {
		if err != nil || e.Key == writes[0] {
			t.Fatalf("heard %+v, %v", e, err)
		}
		if e.Key == writes[1] {
			break
		}
		for i := 0; e.Kind == client.EventReset && i < len(writes); i++ {
			all.Expect("SET "+writes[i]+" v", "+OK")
		}
	}

	c.Expect("WP.WATCH new PREFIX fare:", "*[$progress")
	r.run("user set shop --read wa")
	v := c.Reply()
	for v.Kind != resp.Error {
		v = c.Reply()
	}
	if got := resptest.Text(v); !strings.HasPrefix(got, "-NOPERM") {
		t.Errorf("once its grant was taken away, the watch got %s", got)
	}
}
