package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestACalleesReplyGivesATimeOnlyToTheFallbackThatItWasSent(t *testing.T) {
	fare, past := token.BypassOf([]byte("fare")), token.Token{Cluster: 7, Now: stamp.Second, Cut: stamp.Vector{stamp.Second}}
	for name, c := range map[string]struct {
		before, meanwhile string
		unknown, dated    bool
	}{
		"alone":             {before: fare, dated: true},
		"with a past":       {before: past.String() + "." + fare, dated: true},
		"once more":         {before: fare, meanwhile: fare},
		"another key":       {before: fare, meanwhile: token.BypassOf([]byte("seat"))},
		"a reply to others": {before: fare, unknown: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			session := testutil.Must(client.Import(c.before)).Fork()
			sent := session.Export()
			reply := testutil.Must(token.Parse([]byte(sent)))
			reply.Cluster = 7
			reply.DateBypass(2 * stamp.Second)
			if time.Sleep(time.Minute); c.meanwhile != "" {
				must(t, session.Merge(c.meanwhile))
			}
			if c.unknown {
				sent = ""
			}
			must(t, session.MergeReply(sent, []string{reply.String()}))
			if got := session.Export(); (got == reply.String()) != c.dated || (token.UndatedBypass(got) == "") != c.dated {
				t.Errorf("%s: the token is %s, and the reply was %s", name, got, reply.String())
			}
		})
	}
}
