package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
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
	// The values are large only together, since the race detector makes a write of megabytes time out.
	const fit = 32
	c, value := start(t).dial(), strings.Repeat("v", keyspace.MaxValueBytes/fit)
	const first, second = 4000000000, 4100000000
	var expiries []string
	for i := range fit + 1 {
		c.Expect(fmt.Sprint("SET ", i, " ", value), "+OK")
		expiries = append(expiries, fmt.Sprint("EXPIREAT ", i, " ", first+i))
	}
	const changed = 4
	amid := func(expiries []string, others ...string) []string {
		return slices.Concat(expiries[:2], others, expiries[2:])
	}
	if got := transact(c, amid(expiries[:changed], "EXPIRE none 5", "SET k "+value)...); got != "*[:1 :1 :0 +OK :1 :1]" {
		t.Errorf("got %s", got)
	}
	for i := range expiries {
		expiries[i] = fmt.Sprint("EXPIREAT ", i, " ", second+i)
	}
	// Neither of these fits in one atomic write.
	for _, commands := range [][]string{amid(expiries[:fit-1], "SET k "+value+value), amid(expiries, "EXPIRE none 5")} {
		if got := transact(c, commands...); !strings.HasPrefix(got, "-ERR with the values whose TTLs") {
			t.Errorf("got %s", got)
		}
	}
	for i := range fit + 1 {
		want := -1
		if i < changed {
			want = first + i
		}
		c.Expect(fmt.Sprint("EXPIRETIME ", i), fmt.Sprint(":", want))
	}
	for command, want := range map[string]string{"GET 1": "$" + value, "GET 2": "$" + value, "GET k": "$" + value, "EXPIRETIME k": ":-1", "GET none": "_"} {
		c.Expect(command, want)
	}
}

func TestADeleteThatGetsERRHasDeletedNothing(t *testing.T) {
	c := start(t).dial()
	c.Expect("SET k v", "+OK")
	c.Expect("DEL k "+keyspace.ReservedPrefix+"k", "-ERR keys that")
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

func TestAQueuedScriptCountsAsHeld(t *testing.T) {
	var m multi
	m.oneTag.add([][]byte{[]byte("k")}, func() ([]byte, error) {
		return keycmd.EncodeScript(nil, []byte("return 1"), [][]byte{make([]byte, keycmd.MaxValueBytes)}, false)
	})
	if held := m.held(); held < keycmd.MaxValueBytes {
		t.Errorf("it holds %d bytes", held)
	}
}
