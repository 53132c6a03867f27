package membership

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// The merge of such a text keeps nothing that gives the lost history away.
func TestALostHistoryIsRefusedWhenJoinedAfterFurtherRestarts(t *testing.T) {
	c := devtest.Start(t, devtest.Options{Nodes: 3, Shards: 1, NoRace: true})
	// answer returns the reply, once that is no reason to try again.
	answer := func(words ...string) (text string) {
		t.Helper()
		conn := resptest.Dial(t, c.File().Nodes[0].Addr)
		testutil.Eventually(t, words[0]+" is answered", func() bool {
			reply := conn.Do(words...)
			if text = string(reply.Text); len(reply.Elems) > 0 {
				text = string(reply.Elems[0].Text)
			}
			return reply.Err() == nil || strings.HasPrefix(text, "LOST")
		})
		return text
	}
	parse := func(text string) token.Token { return testutil.Must(token.Parse([]byte(text))) }

	stored := answer("WP.SET", "fare", "399", token.New, "ID", "*")
	busy := stored
	for range 2 {
		for _, fault := range []string{"kill ", "restart "} {
			for _, n := range c.File().Nodes {
				c.Fault(fault + n.Name)
			}
		}
		testutil.NoError(t, c.WaitReady(t.Context()))
		busy = answer("WP.SET", "hold", "1", busy, "ID", "*")
	}
	lost := parse(stored)
	lost.Restart = lost.Now - 1 // one that a restore has taken
	if merged := parse(string(lost.Append(nil)) + "." + busy); merged.Previous <= lost.Restart {
		t.Fatalf("the merge still names it: %+v", merged)
	}

	for _, command := range []string{"WP.GET fare %s", "WP.SET hold 2 %s ID *", "WP.MERGE %s"} {
		for part, wantLost := range map[string]bool{stored: false, string(lost.Append(nil)): true} {
			if got := answer(strings.Fields(fmt.Sprintf(command, part+"."+busy))...); strings.HasPrefix(got, "LOST") != wantLost {
				t.Errorf("%s gave %q, and LOST was due: %t", command, got, wantLost)
			}
		}
	}

	cache := c.Client("us-east-1")
	for part, want := range map[string]error{stored: nil, lost.String(): client.ErrLost} {
		merged := testutil.Must(client.Import(busy))
		testutil.NoError(t, merged.Merge(part))
		s := testutil.Must(client.Import(merged.Export()))
		var err error
		testutil.Eventually(t, "the read is answered", func() bool {
			_, _, err = cache.Get(client.WithSession(t.Context(), s), "fare")
			return err == nil || s.Broken()
		})
		if !errors.Is(err, want) {
			t.Errorf("the Go client's merge gave %v, and not %v", err, want)
		}
		if want == nil && strings.Contains(s.Export(), ".") {
			t.Errorf("a checked session is still %s", s.Export())
		}
	}
}
