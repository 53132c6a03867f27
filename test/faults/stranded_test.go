package faults

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// A far write gives the connection a time that its region will not show until the cut heals.
func TestAPlainConnectionThatCanWriteNothingIsClosed(t *testing.T) {
	t.Parallel()
	r := start(t, 3, 3)
	r.scope("cart:", "us-west,eu-west")
	outsider := r.node("us-east-1")
	c := r.connect(outsider)
	r.fault("cut", "us-west", "eu-west")
	r.say(c, "SET cart:1 full")
	r.eventually("the connection is closed", func() bool {
		reply, err := c.Do(patience, "SET", "fare", "420")
		if err == nil && reply.Kind != resp.Error {
			r.say(c, "SET cart:1 full") // a region seemed to be out, and the floor moved on
		}
		return err != nil
	})
	r.say(r.connect(outsider), "SET fare 420")
}
