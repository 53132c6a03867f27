package faults

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

// This is expected to fail, for the known issue of a blocked disk.
func TestANodeWhoseDiskBlocksStillAnswersReads(t *testing.T) {
	devtest.Program(t, "fsfreeze")
	if !isolateWithDisks(t) {
		return
	}
	const victim = "us-east-2"
	r := newRig(t)
	d := r.giveDisk(victim)
	r.boot(1, 3)
	c, err := r.pool.Take(r.node(victim).Addr, time.Minute)
	r.must(err)
	defer c.Close()
	r.freeze(d, "3", func() {
		time.Sleep(time.Second)
		if _, err := c.Do(time.Second, "GET", "key"); err != nil {
			t.Logf("expected to fail, for a known issue: %v", err)
		} else {
			t.Error("this passes now, so make it an ordinary test")
		}
	})
}
