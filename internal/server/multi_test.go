package server

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestANestedMultiAbortsTheTransaction(t *testing.T) {
	c := start(t).dial()
	for _, step := range [][2]string{{"MULTI", "+OK"}, {"MULTI", "-ERR"}, {"SET k v", "+QUEUED"}, {"EXEC", "-EXECABORT"}, {"GET k", "_"}} {
		c.Expect(step[0], step[1])
	}
}

func TestATransactionWhoseWriteIsRefusedChangesNoExpiry(t *testing.T) {
	c := start(t).dial()
	c.Expect("SET hold 12A EX 900", "+OK")
	for _, last := range []string{"SET other v", "SET hold 12B"} {
		c.Expect("MULTI", "+OK")
		for _, command := range []string{"PERSIST hold", "SET " + keyspace.ReservedPrefix + "k v", last} {
			c.Expect(command, "+QUEUED")
		}
		c.Expect("EXEC", "-ERR")
		if ttl := c.Do("TTL", "hold").Int; ttl <= 0 {
			t.Errorf("the TTL is %d", ttl)
		}
	}
}

func TestAnExpiryThatFailsAfterTheWriteHasItsOwnError(t *testing.T) {
	c := start(t).dial()
	for got := "-TIMEOUT"; ranOutOfTime(got); {
		for _, command := range []string{"MULTI", "PERSIST " + keyspace.ReservedPrefix + "k", "SET k v"} {
			c.Expect(command, "+")
		}
		c.Send("EXEC\n")
		got = resptest.Text(c.Reply())
		if !ranOutOfTime(got) && (!strings.HasPrefix(got, "*[-ERR keys that") || !strings.HasSuffix(got, " +OK]")) {
			t.Errorf("got %s", got)
		}
	}
	c.Expect("GET k", "$v")
}

func TestADeadlineThatHasPassedDeletesAnAbsentKey(t *testing.T) {
	c := start(t).dial()
	for key, ending := range map[string]string{"a": "EXPIRE a 0", "b": "PEXPIREAT b 1", "c": "GETEX c PXAT 1", "d": "SET d v EXAT 1"} {
		miss := c.Do("WP.LOAD", key, "new")
		if err := c.Do(strings.Fields(ending)...).Err(); err != nil {
			t.Fatal(err)
		}
		c.Do("WP.FILL", key, "stale", string(miss.Elems[0].Text), string(miss.Elems[2].Text))
		c.Expect("GET "+key, "_")
	}
}
