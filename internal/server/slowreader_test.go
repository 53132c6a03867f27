package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func (r *rig) connOf(client *resptest.Conn) (found *conn) {
	hosttest.Eventually(r.t, "the client is accepted", func() bool {
		r.each(func(c *conn) {
			if c.addr == client.LocalAddr().String() {
				found = c
			}
		})
		return found != nil
	})
	return found
}

// fallBehind leaves a quarter of the budget unread, in replies that have no time limit, and returns their number.
func (r *rig) fallBehind(client *resptest.Conn) (echoes uint64) {
	echo := string(resp.AppendCommand(nil, "ECHO", strings.Repeat("e", bigBytes)))
	for r.unread.Load() <= r.unread.limit/4 {
		client.Send(echo)
		echoes++
		hosttest.Eventually(r.t, "the ECHO has run", func() bool { return r.connOf(client).commands.Load() == echoes })
	}
	return echoes
}

// The client stays behind for longer than a decision waits for other clients' replies.
func TestDecisionsWaitForTheirOwnClientToRead(t *testing.T) {
	const calls, behindFor = 400, 3 * time.Second
	r := start(t)
	other := r.newLongCall("wp.do string new ID * GET")
	slow, pipeline := r.dial(), []byte(nil)
	for range calls {
		pipeline = resp.AppendCommand(pipeline, other.commands[0]...)
	}
	echoes := r.fallBehind(slow)
	go slow.Send(string(pipeline))
	time.Sleep(behindFor)
	hosttest.Eventually(t, "another client is served", func() bool { return len(other.run()) > bigBytes })
	for range echoes {
		slow.Reply()
	}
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

func TestADecisionWaitsWhileItsConnectionsOtherCallsGetRoom(t *testing.T) {
	r := start(t)
	call := r.newLongCall("wp.do string new ID * GET")
	c, waiting := r.connOf(call.Conn), new(request)
	expect := func(want gateway.Room) {
		t.Helper()
		r.expectNothingHeld()
		if got := c.makeReplyRoom(waiting, decidedBytes+1); got != want {
			t.Errorf("got %d; want %d", got, want)
		}
	}
	expect(gateway.NoRoom)
	hosttest.Eventually(t, "another of its calls is answered", func() bool { return len(call.run()) > bigBytes })
	expect(gateway.ClientBehind)
	expect(gateway.NoRoom)
}
