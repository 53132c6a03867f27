package faults

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// Each side writes 7 MB of distinct values 25 times, which is far more than the logs
// hold. Only the last values count toward the backlog that must cross within the second.
func TestABacklogOfOverwritesHeals(t *testing.T) {
	r := start(t, 2, 3, "--memory-limit=256MiB")
	r.fault("cut", "us-west")
	rivals, value := r.diverge(), testutil.Noise("x", 10_000)
	var sides errgroup.Group
	for _, region := range r.file.Regions() {
		sides.Go(func() error { return r.setRepeatedly(r.nodesIn(region)[0], names(region, 700), value, 25) })
	}
	r.must(sides.Wait())
	var markers []string
	for _, region := range r.file.Regions() {
		own := names(r.unique("marker"), 60)
		r.session(r.nodesIn(region)...).mustWrite(history.Set, own...)
		markers = append(markers, own...)
	}
	time.Sleep(time.Second)
	l := r.startLoad()
	healed := r.fault("heal")
	r.awaitMarkers(markers)
	apart := span{healed, r.now()}
	t.Logf("converged in %v", apart.length().Round(time.Millisecond))
	if r.overran("converging", apart, convergeLimit) {
		t.Errorf("replicas still differed %v after the healing", apart.length())
	}
	r.converges(rivals, healed)
	l.stop()
	r.checkAnswers()
}

// setRepeatedly gives all the keys the value so many times, as fast as the node takes it.
func (r *rig) setRepeatedly(n node, keys []string, value string, times int) error {
	c, err := r.pool.Dial(n.Addr, patience)
	if err != nil {
		return err
	}
	defer c.Close()
	for some := range slices.Chunk(slices.Repeat(keys, times), 50) {
		var commands [][]string
		for _, key := range some {
			commands = append(commands, []string{"WP.SET", key, value, "new", "ID", rawresp.NewID(0)})
		}
		for len(commands) > 0 {
			replies, err := pipeline(c, commands)
			if err != nil {
				return err
			}
			sent := commands
			commands = nil
			for i, reply := range replies {
				if got := outcome(reply, nil); retryable(got) {
					commands = append(commands, sent[i])
				} else if got != "" {
					return reply.Err()
				}
			}
		}
	}
	return nil
}
