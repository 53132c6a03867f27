package faults

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/test/faults/netem"
)

// This meets the second only on a quick machine, for the known issue of convergence.
func TestAFirewallThatResetsDelaysNoBacklog(t *testing.T) {
	needLong(t)
	if !isolate(t) {
		return
	}
	r := newRouter(t)
	r.files = 8192
	d := r.startDistant(longPath)
	d.convergesAfter(wanCut{length: 5 * time.Second, bytes: 8e6, forgotten: true, refusal: netem.Reset})
	d.checkAnswers()
}

// Each cut that begins while a backlog crosses spoils one of the two reserves of connections.
// So this is expected to miss the second.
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
	if apart := d.cutAndHeal(wanCut{length: 2 * time.Second, bytes: 3e6}); d.running(apart) > convergeLimit {
		t.Logf("expected to fail, for a known issue: replicas still differed after %v", apart.length())
	} else {
		t.Error("this passes now, so make it an ordinary test")
	}
	d.checkAnswers()
}
