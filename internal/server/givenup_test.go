package server

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// withServer runs a story in virtual time. Now gives the cluster's, in microseconds.
func withServer(t *testing.T, story func(t *testing.T, c *resptest.Conn, now func() int64)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t, "")
		story(t, cluster.talkTo(homeRegion), func() int64 { return int64(cluster.servers[homeRegion].backend().Now()) })
	})
}

func TestACopyIsRefusedPastItsDeadline(t *testing.T) {
	withServer(t, func(t *testing.T, c *resptest.Conn, now func() int64) {
		id := fmt.Sprint(now(), "-0123456789abcdef")
		time.Sleep(time.Second)
		for _, write := range []string{"WP.SET k 1 new ID %s", "WP.DEL k new ID %s", "WP.ATOMIC new ID %s SET k 1", "WP.DO k new ID %s INCR"} {
			c.Expect(fmt.Sprintf(write, id+"-900"), "-BADID the write's deadline has passed; server time")
			for _, bad := range []string{"-", "-0", "--5", "x5", "-5-5", "-99999999999999999999"} {
				c.Expect(fmt.Sprintf(write, id+bad), "-BADID the ID is not")
			}
		}
		c.Expect("EXISTS k", ":0")
		for _, suffix := range []string{"-2000", "", "-9000000000000000000"} {
			if got := afterToken(c.Do("WP.DO", "k", "new", "ID", id+suffix, "INCR")); got != "*[:1]" {
				t.Errorf("the copy with %q got %s", suffix, got)
			}
		}
	})
}

func TestOnlyWritesWaitForAnUnansweredOne(t *testing.T) {
	withServer(t, func(t *testing.T, c *resptest.Conn, now func() int64) {
		until := now() + 2_000_000
		read := string(c.Do("WP.GET", "k", fmt.Sprintf("w-%d-1", until)).Elems[0].Text)
		for _, command := range [][]string{{"WP.TOKEN", read}, {"WP.SET", "k", "1", read, "ID", fmt.Sprint(now(), "-0123456789abcdef")}, {"WP.STAMP", read}} {
			c.Send(string(resp.AppendCommand(nil, command...)))
			if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, "-TRYAGAIN") || !strings.Contains(got, "got no answer") {
				t.Errorf("%s gave %s", command, got)
			}
		}
		time.Sleep(2 * time.Second)
		wrote := textOf(t, c, "WP.SET", "k", "later", read, "ID", fmt.Sprint(until-1_000_000, "-0000000000000000"))
		textOf(t, c, "WP.SET", "k", "given up", "new", "ID", fmt.Sprint(until, "-ffffffffffffffff"))
		if c.Expect("GET k", "$later"); strings.Contains(wrote, ".") {
			t.Errorf("the token is still %s", wrote)
		}
		c.Expect(fmt.Sprintf("WP.GET k w-%d-1", now()+3600_000_000), "-BADTOKEN")
	})
}

func TestALateSetWhoseTTLHasEndedLeavesAMiss(t *testing.T) {
	withServer(t, func(t *testing.T, c *resptest.Conn, now func() int64) {
		c.Expect("SET k old", "+OK")
		time.Sleep(10 * time.Millisecond)
		set := func(key string) string {
			return fmt.Sprintf("WP.SET %s new new PX 500 ID %d-0123456789abcdef", key, now())
		}
		ended := set("k")
		textOf(t, c, strings.Fields(set("live")+" LATE")...)
		c.Expect("GET live", "$new")
		time.Sleep(time.Second)
		c.Expect(ended, "-BADID")
		c.Expect("GET k", "$old")
		textOf(t, c, strings.Fields(ended+" LATE")...)
		c.Expect("EXISTS k", ":0")
		textOf(t, c, "WP.SET", "k", "later", "new", "ID", fmt.Sprint(now(), "-0123456789abcdef"))
		textOf(t, c, strings.Fields(ended+" LATE")...)
		c.Expect("GET k", "$later")
	})
}

func TestOnlyAConnectionThatAsksGetsLabels(t *testing.T) {
	withServer(t, func(t *testing.T, c *resptest.Conn, _ func() int64) {
		read := func(key, session string) string { return string(c.Do("WP.ROWS", key, session).Elems[0].Text) }
		wrote := textOf(t, c, "WP.SET", "value", "v", "new", "ID", "*")
		before := read("row:1", "new")
		c.Expect("CLIENT CAPA LABELS", "+OK")
		for _, text := range []string{read("row:1", "new"), read("row:1", before), textOf(t, c, "WP.MERGE", before), read("row:1", token.BypassOf(nil))} {
			if !strings.HasPrefix(text, "r") {
				t.Errorf("%s has no label", text)
			}
		}
		for _, text := range []string{before, read("row:1", wrote), read("value", read("row:1", "new")+"."+wrote)} {
			if strings.HasPrefix(text, "r") {
				t.Errorf("%s has a label", text)
			}
		}
	})
}

func TestRowsMissesWhatItsSessionHadFromTheDatabase(t *testing.T) {
	withServer(t, func(t *testing.T, c *resptest.Conn, _ func() int64) {
		session := token.New
		for _, key := range []string{"fare", "seat"} {
			miss := c.Do("WP.LOAD", key, session)
			session = textOf(t, c, "WP.FILL", key, "row", string(miss.Elems[0].Text), string(miss.Elems[2].Text))
		}
		dated := textOf(t, c, "WP.MERGE", session+"."+token.BypassOf([]byte("fare")))
		if reply := c.Do("WP.ROWS", "fare", "seat", dated); reply.Elems[1].Text != nil || string(reply.Elems[2].Text) != "row" {
			t.Errorf("got %s", afterToken(reply))
		}
	})
}

func TestAFarPipelineThatWasGivenUpUndoesNoLaterWrite(t *testing.T) {
	t.Run("side by side", func(t *testing.T) { giveUpFarPipeline(t, "GETSET") })
	t.Run("in turn", func(t *testing.T) { giveUpFarPipeline(t, "GETSET", "SETNX") })
}

func giveUpFarPipeline(t *testing.T, commands ...string) {
	const ahead = 10
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t, "")
		first, second := cluster.talkTo(farRegion), cluster.talkTo(farRegion)
		var input []byte
		for i := range ahead {
			input = resp.AppendCommand(input, commands[i%len(commands)], fmt.Sprint(i), "old")
		}
		first.Send(string(resp.AppendCommand(input, "GETSET", "fare", "old")))
		time.Sleep(2 * maxStall)
		second.Expect("SET fare new", "+OK")
		for range ahead + 1 {
			first.Reply()
		}
		time.Sleep(time.Second)
		second.Expect("GET fare", "$new")
	})
}
