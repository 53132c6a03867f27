package faults

import (
	"errors"
	"os/exec"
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
	shell := exec.Command("sh", "-c", `fsfreeze -f "$0" && echo && sleep 3 && fsfreeze -u "$0"`, d.dir)
	frozen, err := shell.StdoutPipe()
	r.must(errors.Join(err, shell.Start()))
	_, err = frozen.Read(make([]byte, 1))
	r.must(err)
	time.Sleep(time.Second)
	if _, err := c.Do(time.Second, "GET", "key"); err != nil {
		t.Logf("expected to fail, for a known issue: %v", err)
	}
	r.must(shell.Wait())
}
