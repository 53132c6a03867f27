package faults

import (
	"testing"

	"github.com/waypoint-cache/waypoint/test/rawresp"
)

func TestRestartedNodeServesItsFirstConnection(t *testing.T) {
	r := start(t, 1, 6)
	target := r.file.Nodes[4]
	r.inParallel(names("ballast", 200), r.file.Nodes, setPadded(100_000))
	keys := names("fare", 20)
	commands := append(forEach(keys, "SET", "KEY", "455"), forEach(keys, "WP.GET", "KEY", "new")...)
	for _, action := range []string{"restart", "wipe", "restart"} {
		r.fault("kill", target.Name)
		r.fault(action, target.Name)
		var c *rawresp.Conn
		for began := r.now(); c == nil && r.now()-began < patience; {
			c, _ = r.pool.Dial(target.Addr, patience) // no pause, to be the very first
		}
		if c == nil {
			t.Fatal("the node takes no connection")
		}
		replies, err := pipeline(c, commands)
		r.must(err)
		c.Close()
		for i, reply := range replies {
			if reply.Err() != nil {
				t.Fatalf("after a %s, %q gave %v", action, commands[i], reply.Err())
			}
		}
		r.ready(target.Name)
	}
}
