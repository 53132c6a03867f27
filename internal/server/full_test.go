package server

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// altered is a Host that shows each call to a function first.
type altered struct {
	*host.Host
	see func(*gateway.Op)
}

func (a *altered) Submit(calls []*host.Call, more bool) bool {
	for _, call := range calls {
		a.see(&call.Op)
	}
	return a.Host.Submit(calls, more)
}

// The gateway counts a large write by its Transfer, before it reads anything.
func TestGetExCountsItsValueBeforeReadingIt(t *testing.T) {
	var counted atomic.Int64
	r, h := startBare(t, 100), hosttest.Start(t, false).Hosts[0]
	r.Attach(&altered{h, func(op *gateway.Op) {
		if op.Kind == gateway.Expire {
			counted.Store(int64(op.Transfer) + 1)
		}
	}}, observe.New(observe.Source{Status: h.Status, Map: h.Map, Links: h.Links}))
	c, value := r.dial(), strings.Repeat("v", 2*smallBytes)
	c.Expect("SET page "+value, "+OK")
	hosttest.Eventually(t, "a GETEX reaches the node", func() bool {
		c.Do("GETEX", "page", "EX", "100")
		return counted.Load() > 0
	})
	if got := int(counted.Load() - 1); got != len(value) {
		t.Errorf("it counted %d bytes of %d", got, len(value))
	}
}

func TestAFullShardPopsAheadOfAPushThatItRefuses(t *testing.T) {
	r := start(t)
	c, id := r.dial(), rawresp.NewID(0)
	hosttest.Eventually(t, "there are jobs", func() bool {
		return afterToken(c.Do(strings.Fields("WP.DO jobs new ID "+id+" RPUSH"+strings.Repeat(" job", 50))...)) == "*[:50]"
	})
	if err := r.replicaSet.Hosts[0].SetMemoryLimit(16 << 20); err != nil {
		t.Fatal(err)
	}
	value, keys := make([]byte, 256<<10), 0
	hosttest.Eventually(t, "the node is full", func() bool {
		keys++
		_, _ = rand.Read(value) // it never fails
		return strings.HasPrefix(resptest.Text(c.Do("SET", fmt.Sprint(keys), string(value))), "-OOM")
	})
	converse(r, `LPOP jobs; RPUSH jobs another-job => $job; -OOM`)
}
