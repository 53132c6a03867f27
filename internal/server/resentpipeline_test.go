package server

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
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

// failsKey gives an error to each call on the key "bad".
type failsKey struct {
	*host.Host
	err error
}

func (f failsKey) Submit(calls []*host.Call, more bool) (anyReady bool) {
	i := slices.IndexFunc(calls, func(c *host.Call) bool { return len(c.Keys) == 1 && string(c.Keys[0]) == "bad" })
	if i < 0 {
		return f.Host.Submit(calls, more)
	}
	ended := make(chan struct{}, 1)
	calls[i].Caller = tells(ended)
	if f.Host.Submit(calls[:i], false); !f.Host.Submit(calls[i:i+1], false) {
		<-ended
	}
	calls[i].Err = f.err
	f.Host.Submit(calls[i+1:], more)
	return true
}

type tells chan struct{}

func (c tells) Deliver() { c <- struct{}{} }

// startFailing starts a node where "seats" is 1, and calls on "bad" get an error.
func startFailing(t *testing.T, err error) *rig {
	r, h := startBare(t, 100), hosttest.Start(t, false).Hosts[0]
	r.Attach(failsKey{h, fmt.Errorf("%w the key is bad", err)}, observe.New(observe.Source{Status: h.Status, Map: h.Map, Links: h.Links}))
	c := r.dial()
	hosttest.Eventually(t, "a key is set", func() bool { return resptest.Text(c.Do("SET", "seats", "1")) == "+OK" })
	return r
}

// A call with a token is answered after later commands were read, and its refusal is a first reply all the same.
func TestNoWriteRunsBehindARefusedCallWithAToken(t *testing.T) {
	r := startFailing(t, gateway.ErrTryAgain)
	first := func(key string) string {
		return fmt.Sprintf("WP.DEL %s new ID %d-0123456789abcdef; ", key, time.Now().UnixMicro())
	}
	for library, refusal := range map[string]string{"go-redis": "-READONLY the first command", "": "-TIMEOUT the first command"} {
		dial := func() *resptest.Conn {
			c := r.dial()
			if library != "" {
				c.Expect("CLIENT SETINFO LIB-NAME "+library, "+OK")
			}
			return c
		}
		for _, write := range []string{"INCR seats", "SET seats 9", "WP.SET seats 9 new ID *", "WP.DO seats new ID * INCR"} {
			expectPrefixes(t, dial(), first("bad")+write, "-TRYAGAIN ", refusal)
		}
		c := dial()
		expectPrefixes(t, c, first("bad"), "-TRYAGAIN ")
		expectPrefixes(t, c, first("good")+"INCRBY seats 0", "$", ":1")
	}
}

// go-redis sends a whole pipeline again if its connection ends before the last reply.
func TestAPipelineIsAnsweredToItsEndBeforeLostClosesItsConnection(t *testing.T) {
	r := startFailing(t, gateway.ErrLost)
	c := r.dial()
	expectPrefixes(t, c, "INCR seats; GET bad; INCR seats; PING; GET seats", ":2", "-LOST ", "-LOST ", "+PONG", "-LOST ")
	if rest, err := io.ReadAll(c); len(rest) > 0 || err != nil {
		t.Errorf("then came %q and %v, not a hang-up", rest, err)
	}
	r.dial().Expect("GET seats", "$2")
}
