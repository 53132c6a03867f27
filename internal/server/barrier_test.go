package server

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/overload/overloadtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// textOf returns the reply to a command that must give a string.
func textOf(t *testing.T, c *resptest.Conn, words ...string) string {
	t.Helper()
	v := c.Do(words...)
	if v.Kind != resp.Bulk {
		t.Fatalf("%q gave %s", words, resptest.Text(v))
	}
	return string(v.Text)
}

func expectCovers(t *testing.T, later, earlier string) {
	t.Helper()
	a, b := testutil.Must(token.Parse([]byte(later))), testutil.Must(token.Parse([]byte(earlier)))
	if past := a.Past(); !past.Covers(new(b.Past())) || a.Now < b.Now {
		t.Errorf("%+v does not cover %+v", a, b)
	}
}

// otherCluster returns a mark of another cluster, and two of its tokens in order.
func otherCluster(r *rig) (mark, first, second string) {
	cluster := r.replicaSet.Hosts[0].Map().Cluster ^ 1<<20
	at := func(now stamp.Time) string {
		return (&token.Token{Cluster: cluster, Now: now, Cut: stamp.Vector{now}}).String()
	}
	return token.Mark{Cluster: cluster, Regions: 1}.String(), at(10), at(20)
}

func TestASyncCoversWhatItsMarksName(t *testing.T) {
	c := start(t).dial()
	mark := textOf(t, c, "WP.PIN", "new")
	for _, args := range [][]string{{mark}, {"new." + mark}, {mark + "-c"}, {"new.open"}, {"new", "all"}} {
		wrote := textOf(t, c, "WP.SET", "k", "v", "new", "ID", "*")
		expectCovers(t, textOf(t, c, append([]string{"WP.SYNC"}, args...)...), wrote)
	}
}

func TestASyncCoversWhatWasPinned(t *testing.T) {
	c := start(t).dial()
	mark := textOf(t, c, "WP.PIN", "new")
	session := testutil.Must(token.Parse(c.Do("WP.STAMP", "new").Elems[0].Text))
	session.Now += 200 * stamp.Millisecond // which no write has
	c.Expect("WP.PIN "+session.String()+" new."+mark, "$"+mark)
	expectCovers(t, textOf(t, c, "WP.SYNC", mark), session.String())
	c.Expect("DBSIZE", ":0")
	c.Expect("KEYS *", "*[]")
}

func TestASyncLeavesOtherClustersMarks(t *testing.T) {
	r := start(t)
	c := r.dial()
	theirMark, theirToken, _ := otherCluster(r)
	text := strings.Join([]string{theirToken, textOf(t, c, "WP.PIN", "new"), theirMark, "open"}, ".")
	for range 2 {
		text = textOf(t, c, "WP.SYNC", token.Among+text)
		rest, marks := token.CutMarks(text)
		ours, _ := marks.Split(token.ClusterOf(text))
		theirs, _ := marks.Split(token.ClusterOf(theirToken))
		if !strings.HasSuffix(rest, "."+theirToken) || len(ours) != 0 || len(theirs) != 2 {
			t.Fatalf("got %s; want the other cluster's token, and both marks for that cluster alone", text)
		}
	}
}

func TestAPinIsRefusedUnlessItsHeaderCanStandForIt(t *testing.T) {
	r := start(t)
	c := r.dial()
	mark, wrote := textOf(t, c, "WP.PIN", "new"), textOf(t, c, "WP.SET", "k", "v", "new", "ID", "*")
	theirMark, theirs, theirNext := otherCluster(r)
	elsewhere, bypass := token.Mark{Cluster: token.ClusterOf(wrote), Regions: 1 << 5}.String(), token.BypassOf([]byte("k"))
	const beyond = "-ERR the stream's header cannot stand for this session: it has since "
	for _, each := range []struct {
		session, header []string
		want            string
	}{
		{[]string{wrote}, []string{mark + "-c"}, "$" + mark},
		{[]string{wrote, mark}, []string{mark + "-c"}, "$" + mark},
		{[]string{wrote}, []string{"new"}, beyond + "gained"},
		{[]string{wrote, "open"}, []string{mark}, "$" + mark},
		{[]string{wrote, bypass}, []string{mark}, beyond + "used a row"},
		{[]string{wrote, bypass}, []string{bypass, mark}, "$" + mark},
		{[]string{"new", wrote, theirs}, []string{theirs, mark}, "$" + mark},
		{[]string{"new", wrote, theirNext}, []string{theirs, mark}, beyond + "gained"},
		{[]string{"new", wrote, theirMark}, []string{mark}, beyond + "gained"},
		{[]string{"new", wrote, "open"}, []string{mark}, beyond + "gained"},
		{[]string{"new", wrote, theirNext}, []string{mark, theirMark}, "$" + mark},
		{[]string{wrote}, []string{"junk"}, "-BADTOKEN in the header"},
	} {
		c.Expect("WP.PIN "+strings.Join(each.session, ".")+" "+strings.Join(each.header, "."), each.want)
	}
	c.Send("WP.PIN " + wrote + " " + elsewhere + "\r\n")
	if got := resptest.Text(c.Reply()); got != "-"+errOtherRegion.Error() {
		t.Errorf("a pin outside the header's region gave %s", got)
	}
}

func TestBadMarksNameTheirCause(t *testing.T) {
	r := start(t)
	c := r.dial()
	mark := textOf(t, c, "WP.PIN", "new")
	theirMark, _, _ := otherCluster(r)
	for command, want := range map[string]string{
		"WP.GET k new." + mark:                     "-BADTOKEN the token has a mark; pass it to WP.SYNC",
		"WP.SET k v open ID *":                     "-BADTOKEN the token has a mark",
		"WP.MERGE " + mark:                         "-BADTOKEN the token has a mark",
		"WP.STAMP " + mark:                         "-BADTOKEN the token has a mark",
		"WP.SYNC " + mark[:12]:                     "-BADTOKEN the token is damaged",
		"WP.SYNC " + mark[:13] + "00":              "-BADTOKEN the token is damaged",
		"WP.SYNC " + mark + ".":                    "-BADTOKEN the token is empty",
		"WP.SYNC ":                                 "-BADTOKEN the token is empty",
		"WP.SYNC new." + theirMark:                 "-BADTOKEN the token is from another cluster",
		"WP.PIN " + theirMark:                      "-BADTOKEN the token is from another cluster",
		"WP.SYNC " + strings.Repeat("open.", 2000): "-BADTOKEN",
		"WP.SYNC new SOME":                         "-ERR",
		"WP.PIN new new new":                       "-ERR",
	} {
		c.Expect(command, want)
	}
}

func TestOverloadTurnsAwayOnlyTheSyncsAndStampsOfNewSessions(t *testing.T) {
	r := start(t)
	c := r.dial()
	mark, begun := textOf(t, c, "WP.PIN", "new"), textOf(t, c, "WP.MERGE", "new")
	overloadtest.Shut(&r.gate)
	for _, first := range []string{"WP.SYNC new ALL", "WP.SYNC new." + mark, "WP.STAMP new"} {
		c.Expect(first, "-BUSY new sessions")
	}
	c.Expect("WP.STAMP "+begun, "*[$")
	for _, later := range []string{"WP.PIN new", "WP.SYNC " + begun + "." + mark, "WP.PIN " + begun + " " + mark} {
		c.Expect(later, "$")
	}
}
