package server

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/resp/resptest"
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
		"EXPIRE k 10 GT":                              "-ERR EXPIRE GT is not supported",
	} {
		c.Expect(command, want)
	}
	c.Expect("GET k", "_")
}
