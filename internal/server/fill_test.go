package server

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// miss returns the token and the ticket of a WP.LOAD, joined as WP.FILL takes them.
func miss(t *testing.T, c *resptest.Conn, words string) string {
	t.Helper()
	reply := c.Do(strings.Fields("WP.LOAD " + words)...)
	if len(reply.Elems) != 3 || reply.Elems[2].Text == nil {
		t.Fatalf("WP.LOAD %s gave %s, want a ticket", words, resptest.Text(reply))
	}
	return string(reply.Elems[0].Text) + " " + string(reply.Elems[2].Text)
}

func expectAfterToken(t *testing.T, c *resptest.Conn, words, want string) {
	t.Helper()
	if got := afterToken(c.Do(strings.Fields(words)...)); got != want {
		t.Errorf("%s gave %s, want %s after the token", words, got, want)
	}
}

func TestFillBelowAKnownRevisionIsStale(t *testing.T) {
	c := start(t).dial()
	do := func(words string) string { return string(c.Do(strings.Fields(words)...).Text) }
	const stale = "-STALE the row has revision "

	deleted := miss(t, c, "a "+do("WP.DEL a new REV 7 ID *"))
	c.Expect("WP.FILL a old "+deleted+" REV 6", stale+"6, so load it again from the primary; known revision 7")
	c.Expect("GET a", "_")
	expectAfterToken(t, c, "WP.GET a "+do("WP.FILL a row "+deleted+" REV 8 EX 100"), "*[$row]")
	c.Expect("WP.FILL a old "+deleted+" REV 7", stale)
	c.Expect("GET a", "$row")

	// The revision may come after the miss, from another session, and be followed by a lower one.
	early := miss(t, c, "b new")
	do("WP.SET b row new ID * REV 9223372036854775807")
	c.Expect("WP.FILL b old "+early+" REV 0", stale)
	late := miss(t, c, "b "+do("WP.DEL b "+do("WP.DEL b new ID * REV 1")+" ID *"))
	c.Expect("WP.FILL b old "+late+" REV 9223372036854775806", stale)
	expectAfterToken(t, c, "WP.GET b "+do("WP.FILL b unjudged "+late), "*[$unjudged]")
}

func TestOneLoaderHoldsAKeysLease(t *testing.T) {
	c := start(t).dial()
	miss(t, c, "k new LEASE first")
	miss(t, c, "k new LEASE first")
	expectAfterToken(t, c, "WP.LOAD k new LEASE second", "*[_ _]")
	miss(t, c, "k new")
	expectAfterToken(t, c, "WP.LOAD k new RELEASE first", "*[_ _]")
	miss(t, c, "k new LEASE second")

	// A delete dooms the holder's fill, so nobody waits for it.
	held := miss(t, c, "k "+string(c.Do("WP.DEL", "k", "new", "ID", "*").Text)+" LEASE third")
	filled := string(c.Do(strings.Fields("WP.FILL k g1:row " + held)...).Text)
	expectAfterToken(t, c, "WP.LOAD k "+filled+" LEASE fourth PREFIX g1:", "*[$g1:row _]")
	outdated := miss(t, c, "k "+filled+" LEASE fourth PREFIX g2:")
	c.Expect("WP.FILL k g2:row "+outdated, "$")
	c.Expect("GET k", "$g2:row")
}

func TestBadFillNamesItsCause(t *testing.T) {
	c := start(t).dial()
	c.Expect("DEL k", ":0")
	for command, want := range map[string]string{
		"WP.DEL k new ID * REV -1":                          "-ERR REV takes a whole number",
		"WP.SET k v new ID * REV 9223372036854775808":       "-ERR REV takes a whole number",
		"WP.DEL k new ID * REV 1 REV 2":                     "-ERR syntax error: option 'REV'",
		"WP.LOAD k new LEASE":                               "-ERR syntax error: option 'LEASE'",
		"WP.LOAD k new LEASE a RELEASE a":                   "-ERR syntax error: option 'RELEASE'",
		"WP.LOAD k new PREFIX " + strings.Repeat("p", 4097): "-ERR PREFIX is over the limit",
		"WP.LOAD k new UNUSED LEASE a":                      "-ERR syntax error: option 'LEASE'",
		"WP.FILL k v new @1":                                "-ERR WP.FILL no longer takes a time in place of a ticket; send WP.LOAD",
		"WP.FILL k v new ?~1 PREFIX p":                      "-ERR WP.FILL no longer takes a time",
	} {
		c.Expect(command, want)
	}
	c.Expect("GET k", "_")
}
