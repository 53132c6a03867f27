package server

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// dialNode returns a client's connection to a region's nth node.
func (c *virtualCluster) dialNode(region, n int) *resptest.Conn {
	ours, theirs := c.pipe(false)
	c.all[fmt.Sprintf("region-%d.test:%d", region, n)].admit(theirs, 0)
	return resptest.Wrap(c.t, ours)
}

// beginWatch returns the first cursor.
func beginWatch(t *testing.T, c *resptest.Conn, words string) string {
	t.Helper()
	v := c.Do(strings.Fields("WP.WATCH " + words)...)
	if len(v.Elems) != 2 || string(v.Elems[0].Text) != "progress" {
		t.Fatalf("WP.WATCH %s gave %s", words, resptest.Text(v))
	}
	return string(v.Elems[1].Text)
}

// nextChange returns the next event but for progress, without its token.
func nextChange(t *testing.T, c *resptest.Conn) (change, token string) {
	t.Helper()
	for range 20 {
		switch v := c.Reply(); {
		case v.Kind == resp.Error:
			return resptest.Text(v), ""
		case len(v.Elems) == 4 && string(v.Elems[0].Text) == "change":
			return string(v.Elems[2].Text) + " " + string(v.Elems[1].Text), string(v.Elems[3].Text)
		}
	}
	return "nothing", ""
}

func expectChange(t *testing.T, c *resptest.Conn, want string) (token string) {
	t.Helper()
	got, token := nextChange(t, c)
	if got != want && (want[0] != '-' || !strings.HasPrefix(got, want)) {
		t.Fatalf("heard %s; want %s", got, want)
	}
	return token
}

func TestAWatchHearsEachKindOfChangeFromAnotherRegion(t *testing.T) {
	for _, topic := range []string{"KEY other fare:1", "PREFIX fare:"} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startVirtual(t, "")
			writer, reader, c := cluster.dialNode(0, 1), cluster.dialNode(1, 2), cluster.dialNode(1, 1)
			writer.Expect("SET fare:1 100 EX 20", "+OK")
			time.Sleep(time.Second)
			beginWatch(t, c, "new "+topic)
			time.Sleep(18 * time.Second)
			for range 36 {
				if v := c.Reply(); len(v.Elems) != 2 {
					t.Fatalf("got %s; want only progress", resptest.Text(v))
				}
			}
			expectChange(t, c, "expired fare:1") // a value from before the watch
			for _, step := range [][3]string{
				{"SET fare:1 455", "set", "*[$455]"}, {"INCR fare:1", "set", "*[$456]"}, {"DEL fare:1", "del", "*[_]"},
				{"MSET fares 1 fare:1 399", "set", "*[$399]"}, {"PEXPIRE fare:1 500", "set", "*[$399]"}, {"PING", "expired", "*[_]"},
			} {
				writer.Do(strings.Fields(step[0])...)
				token := expectChange(t, c, step[1]+" fare:1")
				expectAfterToken(t, reader, "WP.GET fare:1 "+token, step[2])
			}
			expectChange(t, c, "nothing")
		})
	}
}

func TestAWatchResumesOnAnyNodeForAMinute(t *testing.T) {
	for _, topic := range []string{"KEY fare:1 fare:2 fare:3", "PREFIX fare:"} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startVirtual(t)
			writer, first := cluster.dialNode(0, 1), cluster.dialNode(1, 1)
			writer.Expect("SET fare:3 100", "+OK")
			time.Sleep(time.Second)
			cursor := beginWatch(t, first, "new "+topic)
			first.Expect("QUIT", "+OK")
			for _, command := range []string{"SET fare:1 1", "SET fare:2 2", "DEL fare:1"} {
				writer.Do(strings.Fields(command)...)
				time.Sleep(time.Second)
			}
			for n := 3; n > 0; n-- {
				time.Sleep(18 * time.Second)
				c := cluster.dialNode(1, n)
				if again := beginWatch(t, c, "new FROM "+cursor+" "+topic); again != cursor {
					t.Errorf("it resumed at %s, not at %s", again, cursor)
				}
				one, _ := nextChange(t, c)
				if other, _ := nextChange(t, c); min(one, other) != "del fare:1" || max(one, other) != "set fare:2" {
					t.Errorf("it heard %s and %s", one, other)
				}
				c.Expect("QUIT", "+OK")
			}
			cluster.dialNode(0, 1).Expect("WP.WATCH new FROM "+cursor+" "+topic, "-RESET some changes") // nobody watched there
			time.Sleep(4 * time.Second)
			first = cluster.dialNode(1, 1)
			first.Expect("WP.WATCH new FROM "+cursor+" "+topic, "-RESET the cursor is over 60 s old")
			expectAfterToken(t, first, "WP.GET fare:3 "+cursor, "*[$100]")

			time.Sleep(4 * time.Minute)
			for _, addr := range slices.Sorted(maps.Keys(cluster.all)) {
				if counts := cluster.all[addr].backend().Status().Feed; counts.Watches+counts.Topics+counts.LogBytes != 0 {
					t.Errorf("long after the last watch, %s has %+v", addr, counts)
				}
			}
		})
	}
}

func TestAWatchTakesItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVirtual(t).dialNode(0, 1)
		for command, want := range map[string]string{
			"new KEY": "-ERR wrong number", "new KEYS a": "-ERR syntax", "new PREFIX a b": "-ERR syntax", "new FROM x": "-ERR syntax", "new FROM x KEY": "-ERR syntax",
			"fare KEY a": "-BADTOKEN", "new FROM new.new KEY a": "-BADTOKEN the cursor", "new FROM " + textOf(t, c, "WP.TOKEN") + " KEY a": "-BADTOKEN the cursor",
			"new KEY " + strings.Repeat("k", 5000): "-ERR the key is over", "new KEY" + strings.Repeat(" k", feed.MaxKeys+1): "-ERR a watch takes",
		} {
			c.Expect("WP.WATCH "+command, want)
		}
		c.Expect("HELLO 3", "%[")
		c.Send("SET a 1\r\nWP.WATCH new KEY a a\r\n")
		if set, begun := c.Reply(), c.Reply(); resptest.Text(set) != "+OK" || begun.Kind != resp.Push {
			t.Fatalf("got %s and %s", resptest.Text(set), resptest.Text(begun))
		}
		c.Expect("PING", "+PONG")
		c.Expect("GET a", "-ERR this connection has a watch")
		c.Expect("WP.WATCH new KEY b", "-ERR this connection has a watch")
		c.Expect("RESET", "+RESET")
		c.Expect("SET a 2", "+OK")
		time.Sleep(2 * time.Second)
		c.Expect("GET a", "$2")
	})
}

func TestAWatchThatIsCutOffSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		near, far := cluster.dialNode(1, 1), cluster.dialNode(1, 2)
		beginWatch(t, near, "new PREFIX fare:")
		cluster.cut.Store(true)
		written := textOf(t, cluster.dialNode(0, 1), "WP.SET", "fare:1", "455", "new", "ID", "*")
		far.Send("WP.WATCH " + written + " KEY fare:1\r\n")
		expectChange(t, far, "-TRYAGAIN the watch could not begin")
		far.Expect("SET fare:2 1", "+OK")
		expectChange(t, near, "set fare:2") // its own region's changes go on
		cluster.sever()
		expectChange(t, near, "-TRYAGAIN this node has lost touch")
	})
}

func TestASlowListenerIsClosedAndDelaysNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		writer, slow, quick := cluster.dialNode(0, 2), cluster.dialNode(0, 1), cluster.dialNode(0, 1)
		cursor := beginWatch(t, slow, "new PREFIX k")
		beginWatch(t, quick, "new PREFIX k")
		const keyBytes, together = 4000, 100
		server := cluster.servers[0]
		for sent := 0; server.backend().Status().Feed.Watches == 2; sent += together {
			if sent*keyBytes > 4*maxUnheardBytes { // the pipe holds some
				t.Fatalf("it is still open, %d events behind", sent)
			}
			for i := range together {
				writer.Send(fmt.Sprintf("SET k%0*d v\r\n", keyBytes, sent+i))
			}
			for range together {
				writer.Reply()
				if change, _ := nextChange(t, quick); !strings.HasPrefix(change, "set k") {
					t.Fatalf("the other listener heard %.40s", change)
				}
			}
		}
		cluster.dialNode(0, 3).Expect("WP.WATCH new FROM "+cursor+" PREFIX k", "-RESET")
	})
}
