package membership

import (
	"errors"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/control"
)

// afterRecovery checks that the other region's copy came back. The old session
// may be told LOST, but never something wrong.
func (c canaries) afterRecovery() {
	c.Helper()
	addr := c.Node(c.asked).Addr
	if err := c.read(addr, c.token); err != nil && !errors.Is(err, client.ErrLost) {
		c.Errorf("the old session: %v", err)
	}
	c.await("a new session sees every canary", func(*control.State, control.Present) bool { return c.read(addr, "new") == nil })
}

func TestRecoverTwoReplicasGone(t *testing.T) {
	r := start(t, 6)
	canaries := r.plant()
	r.run("recover", home)
	r.destroy("us-east-1", "us-east-2")
	r.refuses("--accept-loss", "recover", home)
	r.run("recover", home, "--accept-loss")
	canaries.afterRecovery()
}

func TestRecoverAllReplicasWiped(t *testing.T) {
	r := start(t, 3)
	canaries := r.plant()
	r.must(canaries.read(r.Node("us-west-1").Addr, canaries.token))
	before, _ := r.survey(home)
	all := []string{"us-east-1", "us-east-2", "us-east-3"}
	r.destroy(all...)
	for _, name := range all {
		r.Fault("restart " + name)
	}
	time.Sleep(3 * time.Second)
	after, present := r.survey(home)
	if after.Cluster != before.Cluster || after.Founding || whole(after, present) {
		t.Fatalf("empty seats started by themselves: cluster %x then %x, founding %v", before.Cluster, after.Cluster, after.Founding)
	}
	r.run("recover", home, "--accept-loss")
	canaries.afterRecovery()
}
