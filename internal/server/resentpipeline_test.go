package server

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestNothingRunsThatGoRedisWillSendAgain(t *testing.T) {
	r, group := startBare(t, 100), hosttest.Start(t, false)
	h := group.Hosts[0]
	r.Attach(&altered{h, func(op *gateway.Op) {
		if op.Kind != gateway.Get {
			t.Errorf("a call of kind %d reached the node", op.Kind)
		}
	}}, observe.New(observe.Source{Status: h.Status, Map: h.Map, Links: h.Links}))
	for _, stop := range group.Stop[1:] {
		if err := stop(); err != nil {
			t.Fatal(err)
		}
	}
	c := r.dial()
	expectRefusal := func() {
		if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, "-TRYAGAIN ") && !strings.HasPrefix(got, "-READONLY this node") {
			t.Fatalf("a read of a dead group gave %s", got)
		}
	}
	c.Expect("CLIENT SETINFO LIB-NAME go-redis", "+OK")
	c.Send("GET flight\r\n")
	expectRefusal()
	c.Expect("PING", "+PONG")

	c.Send("GET flight\r\nINCR seats\r\nSET fare 399\r\n")
	expectRefusal()
	c.Send("INCR seats\r\n")
	for range 3 {
		if got := resptest.Text(c.Reply()); got != "-"+errResent.Error() {
			t.Errorf("a write behind it gave %s", got)
		}
	}
}
