package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// The client stays behind for longer than a decision waits for other clients' replies.
func TestDecisionsWaitForTheirOwnClientToRead(t *testing.T) {
	const calls, behindFor = 400, 3 * time.Second
	r := start(t)
	other := r.newLongCall("wp.do string new ID * GET")
	slow, pipeline := r.dial(), []byte(nil)
	for range calls {
		pipeline = resp.AppendCommand(pipeline, other.commands[0]...)
	}
	go slow.Send(string(pipeline))
	hosttest.Eventually(t, "the client is behind", func() bool { return r.unread.Load() > r.unread.limit/4 })
	time.Sleep(behindFor)
	hosttest.Eventually(t, "another client is served", func() bool { return len(other.run()) > bigBytes })
	var refused []string
	for i := range calls {
		if reply := resptest.Text(slow.Reply()); strings.HasPrefix(reply, "-BUSY") {
			refused = append(refused, fmt.Sprint(i, reply))
		}
	}
	if len(refused) > 0 {
		t.Errorf("%d calls were refused, from %s", len(refused), refused[0])
	}
	r.expectNothingHeld()
}
