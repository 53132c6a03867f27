package host_test

import (
	"sync"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func expectRefusal(t *testing.T, s *served, command string) {
	t.Helper()
	c, p := resptest.Dial(t, s.addr), &pipeline{}
	p.add(command, "")
	c.Send(string(p.text))
	if v := c.Reply(); !resptest.Retryable(v) {
		t.Errorf("%s gave %s", command, resptest.Text(v))
	}
}

func TestOnlyWritesWaitWhileEverySyncIsStuck(t *testing.T) {
	for name, wait := range map[string]stamp.Time{"calm": calm, "in rounds": strained} {
		t.Run(name, func(t *testing.T) {
			s := serveInRounds(t, true, wait)
			do(t, s.Hosts[0], gateway.Set, "key", "old")
			thawed := make(chan struct{})
			thaw := sync.OnceFunc(func() { close(thawed) })
			defer thaw()
			for _, h := range s.Hosts {
				h.HoldSyncs(thawed)
			}
			write, done := submit(s.Hosts[0], gateway.Set, "key", "new")
			for _, h := range s.Hosts {
				if got := do(t, h, gateway.Get, "key", "").Results[0].Value; string(got) != "old" {
					t.Errorf("before the sync, the key is %q", got)
				}
			}
			if write.Ready() && write.Err == nil {
				t.Error("a write was acknowledged before any sync")
			}
			thaw()
			<-done
			do(t, s.Hosts[0], gateway.Set, "key", "new")
		})
	}
}

func TestARefusalWaitsForNoRound(t *testing.T) {
	s := serveInRounds(t, false, strained)
	// A node that has stopped never ends its round.
	if err := s.Stop[0](); err != nil {
		t.Fatal(err)
	}
	s.Hosts[0].NoteWaits(strained)
	expectRefusal(t, s, "WP.MERGE new")
}
