package server

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func stampFor(c *resptest.Conn, session string) (next, message string) {
	reply := c.Do("WP.STAMP", session)
	return string(reply.Elems[0].Text), string(reply.Elems[1].Text)
}

func (r *rig) idAt(offset stamp.Time) string {
	return fmt.Sprintf("%d-0123456789abcdef", r.replicaSet.Hosts[0].Now()+offset)
}

func TestAMessageLiesBetweenItsSendersWritesWhateverTheirClocks(t *testing.T) {
	r := start(t)
	c := r.dial()
	for _, offset := range []stamp.Time{-30 * stamp.Second, -16 * stamp.Millisecond, 0, 200 * stamp.Millisecond} {
		before, after := fmt.Sprint("before", offset), fmt.Sprint("after", offset)
		sender, message := stampFor(c, textOf(t, c, "WP.SET", before, "free", "new", "ID", r.idAt(offset)))
		callee := textOf(t, c, "WP.SET", after, "cancelled", sender, "ID", r.idAt(offset))
		for key, want := range map[string]string{before: "*[$held]", after: "*[$cancelled]"} {
			worker := textOf(t, c, "WP.SET", key, "held", sender, "ID", message+"+999")
			if got := afterToken(c.Do("WP.GET", key, callee+"."+worker)); got != want {
				t.Errorf("%s is %s; want %s", key, got, want)
			}
		}
		c.Expect("WP.SET "+after+" held "+callee+" ID "+message+"+999", "-STALE")
	}
}

func TestMessagesKeepTheirOrderWhileTheirTokenLeadsTheClock(t *testing.T) {
	r := start(t)
	c := r.dial()
	session, queue := textOf(t, c, "WP.DEL", "fast", "new", "ID", r.idAt(240*stamp.Millisecond)), make([]string, 200)
	for i := range queue {
		session, queue[i] = stampFor(c, session)
	}
	for i, message := range queue {
		worker := textOf(t, c, "WP.SET", "k", fmt.Sprint(i), "new", "ID", fmt.Sprint(message, "+", len(queue)-i))
		if got := afterToken(c.Do("WP.GET", "k", worker)); got != fmt.Sprintf("*[$%d]", i) {
			t.Fatalf("message %d lost to %s", i, got)
		}
	}
}

func TestAMessagesIDNeedsThisClustersStamp(t *testing.T) {
	r := start(t)
	c := r.dial()
	session, ours := stampFor(c, "new")
	now := r.replicaSet.Hosts[0].Now()
	theirs := token.MessageStamp{Cluster: token.ClusterOf(session) ^ 1, Time: now}.String()
	const unstamped = "-BADID the message has no stamp from this cluster; upgrade its sender to stamp it with WP.STAMP"
	for id, want := range map[string]string{
		theirs + "." + ours + "+0":      "$",
		theirs + "+0":                   unstamped,
		ours[:len(ours)-1] + "+0":       unstamped,
		"+0":                            unstamped,
		fmt.Sprint(now, "-1+0"):         unstamped,
		fmt.Sprint(now, "+0@", session): unstamped,
		fmt.Sprint(now, "+0:", now, "-1@", session): unstamped,
		ours + "+1000": "-ERR a message's ID is",
		ours + "+-1":   "-ERR a message's ID is",
		ours + "+":     "-ERR a message's ID is",
		ours:           "-BADID",
	} {
		c.Expect("WP.SET k v new ID "+id, want)
		c.Expect("WP.ATOMIC new ID "+id+" SET a v DEL b", want)
	}
}
