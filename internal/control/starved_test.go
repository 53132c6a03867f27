package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// starve has nodes stand still for a share of the time from now on, and work for another.
func starve(stalls, works float64, list ...*member) {
	for _, m := range list {
		m.locked(func() {
			m.stalled, m.worked = m.spent()
			m.stalls, m.works, m.spentAt = stalls, works, time.Now()
		})
	}
}

// spent needs cluster.mu.
func (m *member) spent() (stalled, worked time.Duration) {
	passed := float64(time.Since(m.spentAt))
	return m.stalled + time.Duration(m.stalls*passed), m.worked + time.Duration(m.works*passed)
}

func TestReplicasLeaveStarvedNodesOneAtATimeAndComeBackLater(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(12, "a")
		slow, before := []*member{list[3], list[6]}, list[3].replicas()
		starve(0.5, 0.1, slow...)
		time.Sleep(time.Minute)
		c.expect("replicas after a minute", slow[0].replicas()+slow[1].replicas(), 2*before)
		c.eventually(time.Minute, func() error {
			s, leaving := list[0].state(), 0
			for _, m := range slow {
				if id := m.snapshot().id; s.Replicas(id) > 0 && s.Target.Load()[id] == 0 {
					leaving++
				}
			}
			if leaving > 1 {
				c.Fatal("two nodes gave up their replicas at once")
			}
			return c.holdNothing(slow)
		})
		c.settle(10 * time.Second)
		c.expect("listed", len(list[0].snapshot().view.Regions[0].Starved), 2)

		starve(0, 0, slow...)
		time.Sleep(9 * time.Minute)
		c.must(c.holdNothing(slow))
		time.Sleep(2 * time.Minute)
		if s := list[0].state(); len(s.Starved) > 0 || slow[0].replicas() == 0 || slow[1].replicas() == 0 {
			c.Fatalf("after their rest they have %d and %d replicas, and %v are listed", slow[0].replicas(), slow[1].replicas(), s.Starved)
		}
	})
}

func (c *cluster) holdNothing(list []*member) error {
	if i := slices.IndexFunc(list, func(m *member) bool { return m.replicas() > 0 }); i >= 0 {
		return fmt.Errorf("%s has replicas", list[i].cfg.Self.Name)
	}
	return nil
}

func TestWhenStallsMoveNoReplica(t *testing.T) {
	for name, story := range map[string]func(list []*member){
		"a third of the region stalls": func(list []*member) { starve(0.5, 0.1, list[:4]...) },
		"the node is busy":             func(list []*member) { starve(0.5, 0.9, list[3]) },
		"it stalls a little":           func(list []*member) { starve(0.2, 0.1, list[3]) },
		"it stalls now and then": func(list []*member) {
			for range 3 {
				starve(1, 0, list[3])
				time.Sleep(40 * time.Second)
				starve(0, 0, list[3])
				time.Sleep(25 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				list := c.launch(12, "a")
				before := list[0].state().Groups
				story(list)
				time.Sleep(3 * time.Minute)
				c.expect("groups", list[0].state().Groups, before)
			})
		})
	}
}

func TestNoReplicaLeavesAStarvedNodeWhileAnotherIsSilent(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.define("a", 1, 12, 3)
		for _, m := range list {
			m.cfg.DeadAfter = 5 * time.Minute
		}
		start(list...)
		list[0].permit()
		c.settle(10 * time.Second)
		before := list[0].state().Groups
		starve(0.5, 0.1, list[3])
		time.Sleep(3 * time.Minute)
		list[11].kill()
		time.Sleep(4 * time.Minute)
		c.expect("groups", list[0].state().Groups, before)
		start(list[11])
		c.eventually(time.Minute, func() error { return c.holdNothing(list[3:4]) })
	})
}

func TestAStarvedNodeStillTakesReplicasThatNoOtherCan(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(4, "a")
		slow, spare := list[0], list[3] // of one zone
		if slow.replicas() == 0 {
			slow, spare = spare, slow
		}
		starve(0.5, 0.1, slow)
		c.eventually(2*time.Minute, func() error { return c.holdNothing([]*member{slow}) })
		spare.kill()
		c.settle(time.Minute)
		c.expect("replicas", slow.replicas(), shards)
	})
}
