package faults

import (
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// A far write gives the connection a time that its region will not show until the cut heals.
// This is expected to fail, for the known issue of a scope's parted regions.
func TestAPlainConnectionWritesOnAfterAFarWriteToAPartedScope(t *testing.T) {
	t.Parallel()
	r := start(t, 3, 3)
	r.scope("cart:", "us-west,eu-west")
	outsider := r.node("us-east-1")
	c := r.connect(outsider)
	r.fault("cut", "us-west", "eu-west")
	r.say(c, "SET cart:1 full")
	refusedSince := time.Now()
	r.eventually("the known issue shows; if it is fixed, make this an ordinary test", func() bool {
		reply, err := c.Do(patience, "SET", "fare", "420")
		if err != nil {
			t.Fatalf("the connection has ended, so its client's reads may go back: %v", err)
		}
		if reply.Kind != resp.Error {
			r.say(c, "SET cart:1 full") // a region seemed to be out, and the floor moved on
			refusedSince = time.Now()
		}
		return strings.Contains(resptest.Text(reply), "TIMEOUT") && time.Since(refusedSince) > 2*time.Second
	})
	r.say(r.connect(outsider), "SET fare 420")
	t.Log("expected to fail, for a known issue: the connection gets TIMEOUT until it is replaced")
}
