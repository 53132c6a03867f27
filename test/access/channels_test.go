package access

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestChannelsAndTrackingKeepToTheGrants(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.run("user set shop --read fare: --read log: --write log:")
	c, all := r.logIn("shop"), r.logIn("default")
	all.Expect("SUBSCRIBE secret", "*[$subscribe")
	for _, command := range []string{"SUBSCRIBE fare:1 secret", "SSUBSCRIBE secret", "PUBLISH fare:1 1", "SPUBLISH secret 1", "PUBSUB NUMSUB secret"} {
		c.Expect(command, "-NOPERM")
	}
	c.Expect("EVAL redis.call('publish','secret',1) 0", "-ERR the changes were made, but their messages may not have been published: NOPERM")
	c.Expect("PUBSUB CHANNELS", "*[]")
	c.Expect("PUBLISH log:1 1", ":0")

	// The keys of each pair share a shard, and so come in order.
	all = r.logIn("default")
	for _, story := range []struct{ listen, hidden, shown, want string }{
		{"PSUBSCRIBE *{a}", "PUBLISH secret{a} 1", "PUBLISH fare:{a} 1", ">[$pmessage $*{a} $fare:{a} $1]"},
		{"CLIENT TRACKING ON BCAST", "SET secret{a} 1", "SET fare:{a} 1", ">[$invalidate *[$fare:{a}]]"},
		{"SUBSCRIBE __keyevent@0__:del", "DEL secret{a}", "DEL fare:{a}", ">[$message $__keyevent@0__:del $fare:{a}]"},
	} {
		c := r.logIn("shop")
		c.Expect("HELLO 3", "%[")
		c.Do(strings.Fields(story.listen)...)
		all.Do(strings.Fields(story.hidden)...)
		all.Do(strings.Fields(story.shown)...)
		if got := resptest.Text(c.Reply()); got != story.want {
			t.Errorf("after %s it heard %s", story.listen, got)
		}
	}
}
