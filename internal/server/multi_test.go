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

// transact returns the reply to EXEC, once that has not run out of time.
func transact(c *resptest.Conn, commands ...string) (got string) {
	for got = "-TIMEOUT"; ranOutOfTime(got); got = resptest.Text(c.Reply()) {
		c.Expect("MULTI", "+OK")
		for _, command := range commands {
			c.Expect(command, "+QUEUED")
		}
		c.Send("EXEC\n")
	}
	return got
}

func TestATransactionWhoseExpiryIsRefusedWritesNothing(t *testing.T) {
	c := start(t).dial()
	if got := transact(c, "PERSIST "+keyspace.ReservedPrefix+"k", "SET k v"); !strings.HasPrefix(got, "-ERR keys that") {
		t.Errorf("got %s", got)
	}
	c.Expect("GET k", "_")
}

func TestATransactionChangesTheTTLsOfLargeValues(t *testing.T) {
	c := start(t).dial()
	value := strings.Repeat("v", keyspace.MaxValueBytes/3)
	for _, key := range []string{"a", "b", "c", "d"} {
		c.Expect("SET "+key+" "+value, "+OK")
	}
	if got := transact(c, "EXPIREAT a 4000000000", "EXPIREAT b 4000000000", "EXPIRE none 5", "SET k v"); got != "*[:1 :1 :0 +OK]" {
		t.Errorf("got %s", got)
	}
	c.Expect("PEXPIRETIME a", ":4000000000000")
	// Neither of these fits in one atomic write.
	for _, step := range []struct {
		commands []string
		want     string
	}{
		{[]string{"EXPIRE a 900", "EXPIRE b 900", "EXPIRE none 5", "EXPIRE c 900", "EXPIRE d 900"}, "*[:1 :1 :0 :1 :1]"},
		{[]string{"EXPIREAT c 4000000001", "SET k " + value + value, "EXPIREAT d 4000000002"}, "*[:1 +OK :1]"},
	} {
		if got := transact(c, step.commands...); got != step.want {
			t.Errorf("got %s, want %s", got, step.want)
		}
	}
	for command, want := range map[string]string{"EXPIRETIME c": ":4000000001", "EXPIRETIME d": ":4000000002", "GET b": "$" + value, "GET k": "$" + value + value} {
		c.Expect(command, want)
	}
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
