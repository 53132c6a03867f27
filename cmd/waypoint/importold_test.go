package main

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// The session was given 399 by the database, which it read after the file was made.
func TestAFilesRowIsNotGivenToASessionThatFellBack(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})}
	c := s.dial("us-east-1")
	do := func(words ...string) (reply resp.Value) {
		testutil.Eventually(t, words[0]+" is answered", func() bool { reply = c.Do(words...); return reply.Err() == nil })
		return reply
	}
	load := func(session, want string) []resp.Value {
		t.Helper()
		reply := do("WP.LOAD", "fare", session).Elems
		if got := resptest.Text(reply[1]); got != want {
			t.Fatalf("the load got %s, not %s", got, want)
		}
		return reply
	}
	fellBack := string(do("WP.GET", "other", "new."+token.BypassOf([]byte("fare"))).Elems[0].Text)
	s.leap(2 * time.Minute)
	wantOutput(t, "1 cached", "import", "--dir", s.cluster.Dir(), fileOf(t, `{"key":"fare","value":"480"}`, `{"exported":1}`))

	imported := string(do("WP.SYNC", "new", "ALL").Text)
	load(imported, "$480")
	miss := load(fellBack+"."+imported, "_")
	load(string(do("WP.FILL", "fare", "399", string(miss[0].Text), string(miss[2].Text)).Text), "$399")
}
