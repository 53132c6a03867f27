package access

import "testing"

func TestMarksAndStampsNeedALoginButNoGrant(t *testing.T) {
	t.Parallel()
	r := start(t)
	r.run("user set reader --read fare:")
	c, all := r.logIn("reader"), r.logIn("default")
	mark, stamped := string(c.Do("WP.PIN", "new").Text), c.Do("WP.STAMP", "new")
	session, message := string(stamped.Elems[0].Text), string(stamped.Elems[1].Text)
	c.Expect("WP.PIN "+session+" "+mark, "$"+mark)
	c.Expect("WP.SYNC "+mark+" ALL", "$")
	c.Expect("WP.SET fare:1 v "+session+" ID "+message+"+0", "-NOPERM")
	all.Expect("DBSIZE", ":0")

	c.Expect("RESET", "+RESET")
	for _, command := range []string{"WP.PIN new", "WP.SYNC new ALL", "WP.STAMP new"} {
		c.Expect(command, "-NOAUTH")
	}
}
