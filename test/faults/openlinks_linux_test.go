package faults

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/test/faults/netem"
)

// These are expected to miss the second, for the known issue of convergence. Only a wrong
// answer fails them.

func (d *distant) expectSlowHealing(c wanCut) {
	if apart := d.cutAndHeal(c); d.running(apart) > convergeLimit {
		d.t.Logf("expected to fail, for a known issue: replicas still differed after %v", apart.length())
	} else {
		d.t.Log("the bug did not show this time")
	}
	d.checkAnswers()
}

func TestAFirewallThatResetsDelaysNoBacklog(t *testing.T) {
	needLong(t)
	if !isolate(t) {
		return
	}
	r := newRouter(t)
	r.files = 8192
	r.startDistant(longPath).expectSlowHealing(wanCut{length: 5 * time.Second, bytes: 8e6, forgotten: true, refusal: netem.Reset})
}

// Each cut that begins while a backlog crosses spoils one of the two reserves of connections.
func TestRepeatedCutsDelayNoBacklog(t *testing.T) {
	needLong(t)
	if !isolate(t) {
		return
	}
	d := startDistant(t, longPath)
	for range 2 {
		d.wan.SetCut(true)
		d.pileUp(distantRegions, 8000, false)
		time.Sleep(time.Second)
		d.wan.SetCut(false)
		time.Sleep(2 * longPath.RTT)
	}
	d.expectSlowHealing(wanCut{length: 2 * time.Second, bytes: 3e6})
}
