package server

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

const batchReads = 40

var readBatch = strings.Repeat("WP.GET fare new\r\n", batchReads)

func awaitBatch(c *resptest.Conn) {
	for range batchReads {
		c.Reply()
	}
}

func TestOnlyBatchesOfConnectionsWithoutAnswersGiveWay(t *testing.T) {
	r := start(t)
	r.vain.turn <- struct{}{}
	early := r.dial()
	early.Send(readBatch)
	awaitBatch(early)

	r.vain.lapsesAt.Store(math.MaxInt64)
	waiting, answered := r.dial(), r.dial()
	waiting.Send(readBatch)
	hosttest.Eventually(t, "a lone read is answered", func() bool { return answered.Do("WP.GET", "fare", "new").Err() == nil })
	answered.Send(readBatch)
	awaitBatch(answered)
	hosttest.Eventually(t, "a batch waits in line", func() (waits bool) {
		r.each(func(c *conn) { waits = waits || c.working.Load() && c.commands.Load() == 0 })
		return waits
	})
	<-r.vain.turn
	awaitBatch(waiting)
}

// screened is a Host whose Screen does not lapse. It counts the calls that reach it.
type screened struct {
	*host.Host
	screen atomic.Pointer[host.Screen]
	calls  atomic.Int64
}

func (s *screened) Screen() host.Screen { return *s.screen.Load() }

func (s *screened) Submit(calls []*host.Call, more bool) bool {
	s.calls.Add(int64(len(calls)))
	return s.Host.Submit(calls, more)
}

func TestABatchForADeadGroupIsRefusedWithoutTheNode(t *testing.T) {
	r, group := startBare(t, 100), hosttest.Start(t, false)
	h := &screened{Host: group.Hosts[0]}
	h.screen.Store(new(host.Screen))
	r.Attach(h, observe.New(observe.Source{Status: h.Status, Map: h.Map, Links: h.Links}))
	for _, stop := range group.Stop[1:] {
		if err := stop(); err != nil {
			t.Fatal(err)
		}
	}
	// Calls are refused at once only while the node's trials wait. A batch that follows
	// the last one's refusal is the next trial, so it takes a second connection to meet that.
	c, trials := r.dial(), r.dial()
	var known host.Screen
	hosttest.Eventually(t, "the group is known to be out", func() bool {
		trials.Send(readBatch)
		defer awaitBatch(trials)
		known = host.Screen{}
		for looks := 0; looks < 100 && known == (host.Screen{}); looks++ {
			time.Sleep(time.Millisecond)
			known = h.Host.Screen()
		}
		c.Send(readBatch)
		awaitBatch(c)
		return known != host.Screen{} && r.vain.lapsesAt.Load() > 0
	})
	h.screen.Store(&known)
	c = r.dial()
	r.vain.lapsesAt.Store(math.MaxInt64)
	submitted, refusals := h.calls.Load(), h.Status().Counters.Refusals
	c.Send(readBatch + "WP.GET fare damaged\r\nPING\r\nWP.SET fare 399 new\r\nWP.SET fare 399 new ID " + rawresp.NewID(0) + "\r\n")
	const refused = "-TRYAGAIN no replica of shard"
	for want := range strings.SplitSeq(strings.Repeat(refused+"|", batchReads)+"-BADTOKEN|+PONG|-ERR a write needs ID|"+refused, "|") {
		if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	if reached := h.calls.Load() - submitted; reached != 0 {
		t.Errorf("%d calls reached the node", reached)
	}
	hosttest.Eventually(t, "the node counts the refusals", func() bool { return h.Status().Counters.Refusals > refusals+batchReads })
}
