package server

import (
	"strings"
	"sync"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// dialDeadGroup connects to a node whose peers have stopped. No write may reach it.
func dialDeadGroup(t *testing.T) *resptest.Conn {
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
	return r.dial()
}

func TestNothingRunsThatGoRedisWillSendAgain(t *testing.T) {
	c := dialDeadGroup(t)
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

func TestNoWriteOvertakesAReadThatRedisPyWillSendAgain(t *testing.T) {
	c := dialDeadGroup(t)
	c.Expect("CLIENT SETINFO LIB-NAME redis-py", "+OK")
	c.Send("GET job\r\nDEL job\r\nINCR job\r\n")
	if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, "-TRYAGAIN ") && !strings.HasPrefix(got, "-CLUSTERDOWN ") {
		t.Fatalf("a read of a dead group gave %s", got)
	}
	for range 2 {
		if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, "-TIMEOUT a read of the key ahead") {
			t.Errorf("a write behind it gave %s", got)
		}
	}
}

func TestNoWriteOvertakesALargeReadThatIsRefusedHalfWay(t *testing.T) {
	r, group := startBare(t, 100), hosttest.Start(t, false)
	h, stopPeers := group.Hosts[0], sync.OnceFunc(func() { _, _ = group.Stop[1](), group.Stop[2]() })
	r.Attach(&altered{h, func(op *gateway.Op) {
		if op.Kind == gateway.Get && op.Transfer > 0 {
			stopPeers()
		}
	}}, observe.New(observe.Source{Status: h.Status, Map: h.Map, Links: h.Links}))
	c := r.dial()
	hosttest.Eventually(t, "the value is set", func() bool {
		return resptest.Text(c.Do("SET", "job", strings.Repeat("v", 2*smallBytes))) == "+OK"
	})
	c.Expect("CLIENT SETINFO LIB-NAME redis-py", "+OK")
	c.Send("GETRANGE job 0 -1\r\nDEL job\r\n")
	if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, "-TRYAGAIN ") && !strings.HasPrefix(got, "-CLUSTERDOWN ") {
		t.Fatalf("the read gave %.80s", got)
	}
	if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, "-TIMEOUT a read of the key ahead") {
		t.Errorf("the write behind it gave %s", got)
	}
}
