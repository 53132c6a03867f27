package server

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func expectPrefixes(t *testing.T, c *resptest.Conn, input string, prefixes ...string) {
	t.Helper()
	c.Send(strings.ReplaceAll(input, "; ", "\r\n") + "\r\n")
	for _, want := range prefixes {
		if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, want) {
			t.Errorf("%s gave %s, not %s", input, got, want)
		}
	}
}

// alwaysCutOff gives that as the cause of every refusal.
type alwaysCutOff struct{ *altered }

func (alwaysCutOff) CutOff() bool { return true }

func TestACutOffNodeInvitesNoResendOfWhatHasRun(t *testing.T) {
	var submitted atomic.Int64
	r, group := startBare(t, 100), hosttest.Start(t, false)
	h := group.Hosts[0]
	r.Attach(alwaysCutOff{&altered{h, func(*gateway.Op) { submitted.Add(1) }}}, observe.New(observe.Source{Status: h.Status, Map: h.Map, Links: h.Links}))
	dial := func(library string) *resptest.Conn {
		c := r.dial()
		c.Expect("CLIENT SETINFO LIB-NAME "+library, "+OK")
		return c
	}
	var watcher *resptest.Conn
	hosttest.Eventually(t, "a key is watched", func() bool {
		watcher = dial("redis-py")
		return resptest.Text(watcher.Do("WATCH", "seats")) == "+OK"
	})
	for _, stop := range group.Stop[1:] {
		if err := stop(); err != nil {
			t.Fatal(err)
		}
	}

	const again = "-TRYAGAIN this node is cut off"
	expectPrefixes(t, watcher, "STRLEN other", again)
	expectPrefixes(t, watcher, "STRLEN other", again)
	expectPrefixes(t, watcher, "MULTI; DECR seats; EXEC", "+OK", "+QUEUED", again)

	for i, next := range []string{"INCR k0", "MULTI", "WATCH a", "INCR k3"} {
		c := dial("redis-py")
		expectPrefixes(t, c, fmt.Sprint("INCR k", i), again)
		if expectPrefixes(t, c, "UNWATCH", "+OK"); i == 3 { // a pool may hand out its connections in turn
			c = dial("redis-py")
		}
		if strings.HasPrefix(next, "INCR") { // it may be a pipeline, which a hang-up would have sent again
			expectPrefixes(t, c, next, "-ASK ")
			c, next = dial("redis-py"), "ASKING"
		}
		c.Send(next + "\r\n")
		if rest, err := io.ReadAll(c); len(rest) > 0 || err != nil {
			t.Errorf("%s gave %q and %v, not a hang-up", next, rest, err)
		}
	}

	// go-redis can take READONLY for the success of a transaction.
	expectPrefixes(t, dial("go-redis"), "WATCH seats", "-CLUSTERDOWN ")
	resending := dial("go-redis")
	expectPrefixes(t, resending, "GET a; GET b", "-READONLY ", "-READONLY ")
	expectPrefixes(t, resending, "WATCH seats", "-CLUSTERDOWN ")

	for library, replies := range map[string][]string{"redis-py": {again, again, again}, "ioredis": {"-MASTERDOWN", "-CLUSTERDOWN", "-MASTERDOWN"}} {
		c := dial(library)
		expectPrefixes(t, c, "PING", "+PONG")
		alone, before := dial(library), submitted.Load()
		expectPrefixes(t, alone, "INCR a", replies[0])
		forOne := submitted.Load() - before
		expectPrefixes(t, c, "INCR a; GET b; SET c 1", replies...)
		if forAll := submitted.Load() - before - forOne; forAll != forOne {
			t.Errorf("%d calls of %s reached the node, and %d for the first command alone", forAll, library, forOne)
		}
	}
}

func TestNoWriteOvertakesARefusedReadOfAnyLibrary(t *testing.T) {
	for library, input := range map[string]string{"ioredis": "GET job; DEL job", "rueidis": "GET job; INCR job", "": "GET job; INCR other"} {
		c := dialDeadGroup(t)
		if library != "" {
			c.Expect("CLIENT SETINFO LIB-NAME "+library, "+OK")
		}
		expectPrefixes(t, c, input, "-", "-TIMEOUT ")
	}
}
