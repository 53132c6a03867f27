package faults

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// A loader keeps its socket full through a pause, and writes the same few keys again and again.
// One other write is beyond what the node's socket holds, so it waits in the loader's own buffers.
func TestALoadGoesOnAfterAPauseAndUndoesNothing(t *testing.T) {
	const ahead, after, keys = 400, 20_000, 50
	r := start(t, 1, 3)
	paused, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	for _, command := range []string{"SET %s 399\n", "WP.SET %s 399 new ID *\n"} {
		loader, fare, value := r.connect(paused), r.unique("fare"), strings.Repeat("v", 1000)
		var load bytes.Buffer
		for i := range ahead + after {
			if i == ahead {
				fmt.Fprintf(&load, command, fare)
			}
			fmt.Fprintf(&load, "SET row:%d %s\n", i%keys, value)
		}
		r.say(loader, "SET row:0 "+value)
		r.must(loader.SetDeadline(time.Now().Add(patience)))
		r.fault("pause", paused.Name)
		_, err := loader.Write(load.Next(48 << 10)) // any socket takes this much
		r.must(err)
		var sending errgroup.Group
		sending.Go(func() error {
			_, err := load.WriteTo(loader)
			return err
		})
		time.Sleep(readLimit) // the client's timeout
		r.insist(other, []string{"SET", fare, "455"})
		r.fault("resume", paused.Name)
		made := 0
		for i := range ahead + 1 + after {
			reply, err := loader.Replies.Read()
			r.must(err)
			if reply.Kind != resp.Error && i < ahead+after*3/4 {
				made++
			}
		}
		r.must(sending.Wait())
		if made == 0 {
			t.Error("the load was refused for as long as it kept the socket full")
		}
		if got := r.say(other, "GET "+fare); got != "$455" {
			t.Errorf("the fare went back to %s", got)
		}
	}
}
