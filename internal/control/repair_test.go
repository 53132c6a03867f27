package control_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

func TestPauseMovesNothing(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(7, "a")
		before := list[0].state().Groups
		for _, m := range list {
			c.net.part(1, m.cfg.Self.PeerAddr)
			time.Sleep(deadAfter / 2)
			c.net.part(0, m.cfg.Self.PeerAddr)
			time.Sleep(time.Second)
		}
		c.settle(10 * time.Second)
		c.expect("groups", list[0].state().Groups, before)
	})
}

// Every node keeps losing its processor for up to 0.7 s, with the shortest
// DeadAfter that is allowed. Any new voter, term or move would be a new version.
func TestStarvationChangesNothing(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.define("a", 1, 9, 3)
		for _, m := range list {
			m.cfg.DeadAfter = 3 * time.Second
		}
		start(list...)
		list[0].permit()
		c.settle(10 * time.Second)
		time.Sleep(5 * time.Second)
		leader, before := list[0].leader(), list[0].state().Version
		random := rand.New(rand.NewPCG(1, 2))
		for range 100 {
			for i, m := range list {
				c.net.part(i+1, m.cfg.Self.PeerAddr)
			}
			time.Sleep(time.Duration(300+random.IntN(400)) * time.Millisecond)
			for _, m := range list {
				c.net.part(0, m.cfg.Self.PeerAddr)
			}
			time.Sleep(110 * time.Millisecond) // held traffic looks every 100 ms
		}
		c.expect("version", leader.state().Version, before)
		c.expect("leader", list[0].leader().cfg.Self.Name, leader.cfg.Self.Name)
	})
}

func TestDeadLeaderIsRebuiltAndReturns(t *testing.T) {
	simulate(t, func(c *cluster) {
		dead := c.launch(6, "a", "b")[0].leader()
		dead.kill()
		c.settle(deadAfter + 7*time.Second)
		start(dead)
		time.Sleep(3 * time.Second)
		c.settle(5 * time.Second)
		c.expect("replicas", dead.replicas(), shards/2)
	})
}

func TestLostZoneStartsNoStampede(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.define("a", 1, 12, 4)
		start(list...)
		list[0].permit()
		c.settle(10 * time.Second)
		before := list[0].state().Groups
		for i := 3; i < len(list); i += 4 {
			list[i].kill()
		}
		time.Sleep(9 * deadAfter)
		c.expect("groups", list[0].state().Groups, before)
		c.settle(3 * deadAfter)
	})
}

func TestLostMachineIsRebuilt(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.define("a", 1, 30, 10)
		start(list...)
		list[0].permit()
		c.settle(15 * time.Second)
		for i := 0; i < len(list); i += 10 {
			list[i].kill()
		}
		c.settle(2 * deadAfter)
	})
}

func TestTwoVotersDestroyed(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(6, "a")
		// Draining one voter puts the Raft group across two replica sets.
		c.must(list[0].admin().Drain(c.Context(), []string{"a02"}))
		c.must(list[0].admin().Add(c.Context(), []string{"a02"}))
		c.settle(time.Second)
		c.expect("both vote", list[2].state().Votes("a01") && list[2].state().Votes("a05"), true)
		list[0].kill()
		list[4].kill()
		c.settle(2*deadAfter + 5*time.Second)
	})
}

func TestVotersComeBackWithOldAndEmptyDisks(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(6, "a")
		voters := list[0].voters()
		old := c.TempDir()
		c.must(os.CopyFS(old, os.DirFS(voters[0].cfg.Dir)))
		start(c.define("a", 7, 9, 3)...)
		c.must(list[0].admin().Add(c.Context(), []string{"a07", "a08", "a09"}))
		c.settle(time.Second)
		before := list[0].state().Groups
		for _, m := range voters {
			m.wipe()
		}
		voters[0].cfg.Dir = old
		start(voters...)
		c.settle(5 * time.Second)
		c.expect("groups", voters[0].state().Groups, before)
	})
}

func TestRaftGroupCutOffFromItsRegion(t *testing.T) {
	simulate(t, func(c *cluster) {
		voters := c.launch(9, "a")[0].voters()
		before := voters[0].state()
		for _, m := range voters {
			c.net.part(1, m.cfg.Self.PeerAddr)
		}
		time.Sleep(12 * deadAfter)
		c.expect("groups on the small side", voters[0].state().Groups, before.Groups)
		if rest := c.other(voters...).state(); rest.Votes(voters[0].cfg.Self.Name) {
			c.Errorf("the large side kept the voters %v", rest.Voters)
		}
		for _, m := range voters {
			c.net.part(0, m.cfg.Self.PeerAddr)
		}
		c.settle(10 * time.Second)
	})
}

func TestLeaderKilledDuringAMove(t *testing.T) {
	simulate(t, func(c *cluster) {
		leader := c.launch(6, "a")[0].leader()
		added := c.define("a", 7, 12, 3)
		start(added...)
		c.eventually(10*time.Second, func() error {
			if s := leader.state(); s.Target.Remaining(s.Groups) == 0 {
				return errors.New("nothing moves")
			}
			return nil
		})
		leader.kill()
		c.settle(3 * deadAfter)
		if added[5].replicas() < shards/4 {
			c.Errorf("an added node has %d replicas", added[5].replicas())
		}
	})
}

func TestDrain(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(6, "a")
		a := list[5].admin()
		if err := a.Drain(c.Context(), []string{"a01", "a04"}); err == nil {
			c.Error("drained a whole zone")
		}
		c.must(a.Drain(c.Context(), []string{"a01", "a02", "a03"}))
		c.must(a.SafeToStop(c.Context(), []string{"a01", "a02", "a03"}))
		for _, m := range list[:3] {
			m.kill()
		}
		time.Sleep(5 * time.Second)
		c.expect("members", len(list[5].state().Nodes), 3)
		c.expect("replicas", list[5].replicas(), shards)
	})
}

func TestRestartInTurn(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(6, "a", "b")
		before := list[0].state().Groups
		a := list[0].admin()
		if err := a.SafeToStop(c.Context(), []string{"a04", "a05"}); err == nil {
			c.Error("two replicas of a group are safe to stop")
		}
		c.must(a.Restart(c.Context(), nil, "", false))
		c.must(a.Restart(c.Context(), nil, "a", true))
		c.settle(5 * time.Second)
		for _, m := range list {
			c.expect("starts", m.snapshot().starts, map[string]int{"a": 3, "b": 2}[m.cfg.Region])
		}
		c.expect("groups", list[0].state().Groups, before)
	})
}

func TestRecoverWithNewNodesOnly(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		for _, m := range list[3:] {
			m.kill()
		}
		added := c.define("b", 4, 6, 3)
		start(added...)
		time.Sleep(3 * deadAfter)
		c.expect("error", list[0].admin().Recover(c.Context(), "b", false), admin.ErrUnconfirmed)
		c.must(list[0].admin().Recover(c.Context(), "b", true))
		c.settle(5 * time.Second)
		c.expect("replicas", added[0].replicas(), shards)
	})
}

// TestChurn leans on SetMap's check that no version ever has two values.
func TestChurn(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(7, "a", "b")
		for range 50 {
			m := list[rand.IntN(len(list))]
			switch rand.IntN(6) {
			case 0:
				m.kill()
			case 1:
				m.wipe()
				start(m)
			case 2:
				c.net.part(rand.IntN(2), m.cfg.Self.PeerAddr)
			default:
				c.net.part(0, m.cfg.Self.PeerAddr)
				m.kill()
				start(m)
			}
			time.Sleep(rand.N(3 * time.Second))
		}
		for _, m := range list {
			if c.net.part(0, m.cfg.Self.PeerAddr); !m.running() {
				start(m)
			}
		}
		c.settle(30 * time.Second)
	})
}

func TestTheNodeThatLinksTwoOthersStays(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(4, "a")
		a, before := list[0].admin(), list[0].state().Groups
		c.locked(func() { list[1].unheard, list[2].unheard = 1<<2, 1<<1 })
		c.refused(a.SafeToStop(c.Context(), []string{"a01"}), "do not hear each other")
		c.must(a.SafeToStop(c.Context(), []string{"a02"}))
		time.Sleep(2 * time.Second)
		drain := c.begin(func(ctx context.Context) error { return a.Drain(ctx, []string{"a01"}) })
		drain.waits()
		c.expect("groups", list[0].state().Groups, before)
		c.locked(func() { list[1].unheard, list[2].unheard = 0, 0 })
		c.must(drain.result())
	})
}

func TestADrainOutlastsSilence(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(6, "a")
		a, leaving := list[0].admin(), []string{"a04", "a05", "a06"}
		c.must(a.Drain(c.Context(), leaving))
		c.cut(1, list[3], list[4])
		list[5].kill()
		time.Sleep(deadAfter)
		c.expect("members", len(list[0].state().Nodes), 3)
		c.must(a.Drain(c.Context(), leaving))
		c.must(a.SafeToStop(c.Context(), leaving))
		c.refused(a.Drain(c.Context(), []string{"a07"}), "no node named")

		c.cut(0, list...)
		start(list[5])
		time.Sleep(3 * deadAfter)
		c.expect("members", len(list[0].state().Nodes), 6)
		c.expect("replicas of a node that stays", list[0].replicas(), shards)
		c.must(a.Add(c.Context(), leaving))
		c.expect("replicas once the drain is taken back", list[0].replicas(), shards/2)
	})
}

func TestAZoneWithMostOfTheHoldersIsReplaced(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(9, "a")
		a := list[1].admin()
		c.must(a.Drain(c.Context(), []string{"a05", "a06", "a08", "a09"}))
		c.settle(5 * time.Second)
		for _, m := range slices.Concat(list[:1], list[3:]) {
			m.kill()
		}
		added := c.define("a", 10, 10, 3)[0]
		added.cfg.Self.Zone = "new"
		start(added)
		before := list[1].state().Groups
		time.Sleep(2 * deadAfter)
		c.expect("groups without the operator's word", list[1].state().Groups, before)
		c.must(a.Drain(c.Context(), []string{"a01", "a04", "a07"}))
		c.expect("replicas", added.replicas(), shards)
	})
}

func TestRestartLeavesNoNodeOutUnsaid(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(4, "a", "b")
		a, spare := list[0].admin(), list[3]
		c.cut(1, spare)
		time.AfterFunc(5*time.Second, func() { c.cut(0, spare) })
		c.must(a.Restart(c.Context(), []string{"a04"}, "", false))
		c.expect("starts", spare.snapshot().starts, 2)

		c.cut(1, spare)
		c.refused(a.Restart(c.Context(), []string{"a04"}, "", false), "did not answer")
		c.refused(a.Restart(c.Context(), nil, "a", false), "did not answer")
		c.expect("starts of another", list[1].snapshot().starts, 2)
		c.refused(a.Restart(c.Context(), []string{"a01", "b01"}, "a", false), `"b01" is in region "b"`)
	})
}
