package control_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

func (m *member) retires(region string) procedure {
	return m.begin(func(ctx context.Context) error { return m.admin().RetireRegion(ctx, region) })
}

func (c *cluster) starve(regions uint8, list ...*member) {
	for _, m := range list {
		c.locked(func() { m.starved = regions })
	}
}

// hooked returns an Admin that calls before ahead of each command of one verb.
func (m *member) hooked(verb control.Verb, before func()) *admin.Admin {
	a := m.admin()
	a.Do = func(ctx context.Context, c control.Command) (control.Outcome, error) {
		if c.Do == verb {
			before()
		}
		return m.do(ctx, c)
	}
	return a
}

func (m *member) closes(region string) {
	m.Helper()
	m.eventually(10*time.Second, func() error {
		_, err := m.do(m.Context(), control.Command{Do: control.DoClose, Region: region})
		return err
	})
}

func TestRetirementWaitsForAllThatItReliesOn(t *testing.T) {
	// Each hindrance begins, or ends, in a cluster whose region "b" is to be retired.
	hindrances := map[string]func(c *cluster, b, heirs []*member, on int){
		"a region that is cut off": func(c *cluster, _, heirs []*member, on int) { c.cut(on, heirs...) },
		"a node of its own":        func(c *cluster, b, _ []*member, on int) { c.cut(on, b[2]) },
		"replicas that the cut has passed": func(c *cluster, b, heirs []*member, on int) {
			c.starve(uint8(on<<b[0].state().Index), heirs[1:]...)
		},
	}
	for name, hinder := range hindrances {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", from the closing: ", late), func(t *testing.T) {
				simulate(t, func(c *cluster) {
					list := c.launch(3, "a", "b", "c")
					b, heirs, a := list[3:6], list[6:], list[0].admin()
					if late {
						a = list[0].hooked(control.DoClose, func() { hinder(c, b, heirs, 1) })
					} else {
						hinder(c, b, heirs, 1)
					}
					retirement := c.begin(func(ctx context.Context) error { return a.RetireRegion(ctx, "b") })
					retirement.waits()
					c.expect("closed", b[0].state().Closed, late)
					hinder(c, b, heirs, 0)
					c.must(retirement.result())
					b[0].failsWith("retired")
				})
			})
		}
	}
}

func TestRetirementWaitsForTheWritesOfRegionsRetiredBefore(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b", "c")
		first := list[6].state().Index
		c.must(list[0].retires("c").result())
		c.starve(1<<first, list[:3]...)
		retirement := list[0].retires("b")
		retirement.waits()
		c.starve(0, list[:3]...)
		c.must(retirement.result())
	})
}

func TestAddingARegionWaitsForItsCopies(t *testing.T) {
	simulate(t, func(c *cluster) {
		old := c.launch(3, "a", "b")
		gone := old[3].state().Index
		c.must(old[0].retires("b").result())
		c.seeds = []string{old[0].cfg.Self.PeerAddr}
		added := c.define("c", 1, 3, 3)
		c.starve(1<<old[0].state().Index, added[2])
		start(added...)
		addition := c.begin(func(ctx context.Context) error { return old[0].admin().AddRegion(ctx, "c", admin.Unchosen) })
		addition.waits()
		c.starve(1<<gone, added[2])
		addition.waits()
		c.starve(0, added[2])
		c.must(addition.result())
	})
}

func TestAddingARegionWaitsForWhatOthersHaveOfASilentOne(t *testing.T) {
	simulate(t, func(c *cluster) {
		old := c.launch(3, "a", "b")
		silent, added := old[3:], c.launch(3, "c")
		c.starve(1<<silent[0].state().Index, added...)
		c.cut(1, silent...)
		addition := c.begin(func(ctx context.Context) error { return added[0].admin().AddRegion(ctx, "c", admin.Unchosen) })
		addition.waits()
		c.starve(0, added...)
		c.must(addition.result())
	})
}

func TestAnInvitationOutlastsTheRegistrar(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		registrar, asked := list[0], list[3]
		if asked.state().Index == 0 {
			registrar, asked = asked, registrar
		}
		addition := c.begin(func(ctx context.Context) error { return asked.admin().AddRegion(ctx, "c", admin.Unchosen) })
		addition.waits()
		c.must(asked.retires(registrar.cfg.Region).result())
		c.seeds = []string{asked.cfg.Self.PeerAddr}
		start(c.define("c", 1, 3, 3)...)
		c.must(addition.result())
	})
}

func TestAClosedRegionIsNoHeir(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b", "c")
		asked := list[0]
		c.must(asked.admin().AddScope(c.Context(), "eu:", []string{"b", "c"}))
		asked.closes("b")
		c.refused(asked.retires("c").result(), `other regions of the scope "eu:"`)
		c.refused(asked.admin().RetireGone(c.Context(), goneRegions("c")), `other regions of the scope "eu:"`)
		c.must(asked.admin().RemoveScope(c.Context(), "eu:"))
		asked.closes("c")
		c.refused(list[3].retires("a").result(), `no region but "a"`)
		c.refused(list[3].admin().RetireGone(c.Context(), admin.Gone{Regions: []string{"a"}, AbandonScopes: true}), `no region but "a"`)

		c.must(asked.admin().AddRegion(c.Context(), "b", admin.Unchosen))
		c.expect("closed", list[3].state().Closed, false)
		c.must(list[3].retires("a").result())
	})
}

func TestTwoRetirementsAtOnceLeaveARegionOpen(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		// Each region closes before the other has heard of it.
		c.cut(1, list[3:]...)
		list[0].closes("a")
		list[3].closes("b")
		c.cut(0, list[3:]...)
		first, second := list[3].retires("a"), list[0].retires("b")
		c.refused(errors.Join(first.result(), second.result()), "takes clients")
		time.Sleep(5 * time.Second)
		for _, m := range list {
			if m.running() && !m.state().Closed {
				return
			}
		}
		c.Error("no region is open")
	})
}

func TestAClosedRegionOutlivesItsHeir(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		registrar, closed := list[:3], list[3]
		if closed.state().Index == 0 {
			registrar, closed = list[3:], list[0]
		}
		closed.closes(closed.cfg.Region)
		for _, m := range registrar {
			m.kill()
		}
		a, gone := closed.admin(), registrar[0].cfg.Region
		c.refused(a.RetireGone(c.Context(), goneRegions(gone)), "takes clients")
		c.must(a.AddRegion(c.Context(), closed.cfg.Region, admin.Unchosen))
		c.must(a.RetireGone(c.Context(), goneRegions(gone)))
	})
}

func TestARegionThatWasOpenMeanwhileIsNotRetired(t *testing.T) {
	simulate(t, func(c *cluster) {
		list := c.launch(3, "a", "b")
		a := list[0].hooked(control.DoRetire, func() {
			c.must(list[1].admin().AddRegion(c.Context(), "b", admin.Unchosen))
			list[1].closes("b")
		})
		c.refused(a.RetireRegion(c.Context(), "b"), "opened again")
		c.must(list[0].retires("b").result())
	})
}
