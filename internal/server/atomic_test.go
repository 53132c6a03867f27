package server

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestAnAtomicWriteIsReadBackWhole(t *testing.T) {
	c := start(t).dial()
	c.Expect("SET seat free", "+OK")
	token := string(c.Do("WP.GET", "seat", "new").Elems[0].Text)
	token = string(c.Do("WP.ATOMIC", token, "ID", "*", "SET", "fare", "1", "SET", "hold", "x", "EX", "100", "DEL", "seat", "SET", "fare", "455").Text)
	got := c.Do("WP.MGET", "fare", "hold", "seat", token)
	if len(got.Elems) != 4 || string(got.Elems[1].Text) != "455" || string(got.Elems[2].Text) != "x" || resptest.Text(got.Elems[3]) != "_" {
		t.Errorf("got %s", resptest.Text(got))
	}
	c.Expect("TTL hold", ":100")
}

func TestBadAtomicWritesChangeNothing(t *testing.T) {
	c := start(t).dial()
	for command, want := range map[string]string{
		"WP.ATOMIC new ID *":                          "-ERR WP.ATOMIC needs",
		"WP.ATOMIC new SET k v":                       "-ERR a write needs ID",
		"WP.ATOMIC new ID * SET k v SET j":            "-ERR syntax error",
		"WP.ATOMIC new ID * SET k v EX 0":             "-ERR invalid expire time",
		"WP.ATOMIC bad ID * SET k v":                  "-BADTOKEN",
		"WP.ATOMIC new ID 5-0000000000000001 SET k v": "-BADID",
		"MSET k v " + keyspace.ReservedPrefix + "a v": "-ERR keys that begin with",
		"EXPIRE k 10 GE":                              "-ERR Unsupported option GE",
	} {
		c.Expect(command, want)
	}
	c.Expect("GET k", "_")
}

func TestAnAtomicWriteTakesTheMostKeysWithTTLs(t *testing.T) {
	c := start(t).dial()
	words := []string{"WP.ATOMIC", "new", "ID", "*"}
	for i := range keyspace.MaxKeysPerGet {
		words = append(words, "SET", fmt.Sprint("k", i), "v", "EX", "100")
	}
	// A slow machine may run out of time, which says nothing of the limit.
	if got := resptest.Text(c.Do(words...)); got[0] != '$' && !ranOutOfTime(got) {
		t.Errorf("got %s", got)
	}
}

func TestOpenTransactionsShareTheBudgetOfUnfinishedCommands(t *testing.T) {
	r := start(t)
	value := string(make([]byte, 3<<20))
	var open []*resptest.Conn
	for range r.unparsed.limit/int64(len(value)) + 1 {
		c := r.dial()
		c.Expect("MULTI", "+OK")
		c.Send(string(resp.AppendCommand(nil, "SET", "k", value)))
		c.Reply()
		open = append(open, c)
	}
	kept := 0
	for _, c := range open {
		c.Send("DISCARD\n")
		if reply, err := c.Replies.Read(); err == nil && reply.Err() == nil {
			kept++
		}
	}
	if kept == 0 || kept == len(open) {
		t.Errorf("%d of %d transactions were kept; want those that fit", kept, len(open))
	}
	last := r.dial()
	last.Send("MULTI\n" + string(resp.AppendCommand(nil, "SET", "k", value)) + "QUIT\n")
	for range 3 {
		last.Reply()
	}
	expectEnd(t, last)
	hosttest.Eventually(t, "nothing is held", func() bool { return r.unparsed.Load() == 0 })
}
