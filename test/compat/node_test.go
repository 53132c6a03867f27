//go:build node

package compat

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func init() {
	for _, name := range []string{"connect-redis", "keyv"} {
		checks[name] = func(t *testing.T, addr string) {
			expecter(t)("ok")(run(t, "node", "clients/dist/frameworks.js", name, addr), nil)
		}
	}
	for _, name := range []string{"ioredis", "node-redis"} {
		checks[name] = func(t *testing.T, addr string) {
			expecter(t)("ok")(run(t, "node", "clients/dist/stock.js", name, addr), nil)
		}
	}
	for _, name := range []string{"ioredis", "ioredis-unnamed", "node-redis"} {
		survivors[name] = func(t *testing.T, addr string) func() bool {
			return scriptRounds(t, "node", "clients/dist/cut-off.js", name, addr)
		}
	}
}

// A node is struck while it holds first writes. The caller of one that fails moves on to a second.
func TestIORedisUndoesNoLaterWrite(t *testing.T) {
	for _, story := range []struct{ name, options, before, after string }{
		{"cut off", `{"commandTimeout": 50, "disableClientInfo": true}`, "cut", ""},
		{"pause and kill", `{"socketTimeout": 250}`, "pause", "kill"},
		{"pause and resume", `{"socketTimeout": 250}`, "pause", "resume"},
	} {
		t.Run(story.name, func(t *testing.T) {
			cluster := devtest.Start(t, devtest.Options{NoRace: true})
			step := scriptRounds(t, "node", "clients/dist/resend.js", cluster.Node("us-east-2").Addr, story.options)
			if !step() {
				t.Fatal("the keys were not written")
			}
			cluster.Fault(story.before + " us-east-1")
			if story.before == "cut" {
				awaitCutOff(t, cluster.Node("us-east-1").Addr)
			}
			if !step() {
				t.Fatal("the second writes failed")
			}
			if story.after != "" {
				cluster.Fault(story.after + " us-east-1")
			}
			if !step() {
				t.Error("an acknowledged write was undone")
			}
		})
	}
}

// This is expected to fail, for a known issue; see journal/bugs/recovery/what-stock-clients-send-again.md.
func TestIORedisKeepsItsWatchWhenItLeavesANode(t *testing.T) {
	const committed, aborted = `[[null,"OK"]]`, "null"
	cluster := devtest.Start(t, devtest.Options{NoRace: true})
	ask := converse(t, "node", "clients/dist/watch.js", cluster.Node("us-east-1").Addr, "seat")
	var watched, outcome string
	testutil.Eventually(t, "the key is watched", func() bool {
		watched = ask("watch")
		return strings.HasPrefix(watched, "at ")
	})
	nodes := cluster.File().Nodes
	at := slices.IndexFunc(nodes, func(n clusterfile.Node) bool { return "at "+n.Addr == watched })
	rival := resptest.Dial(t, nodes[(at+1)%len(nodes)].Addr)
	testutil.Eventually(t, "a rival writes it", func() bool { return rival.Do("SET", "seat", "bob").Err() == nil })
	cluster.Fault("cut " + nodes[at].Name)
	testutil.Eventually(t, "another node answers the transaction", func() bool {
		if ask("refresh") != watched {
			outcome = ask("exec")
		}
		return outcome == committed || outcome == aborted
	})
	testutil.ExpectFailure(t, outcome == committed, "that node sees a transaction with no WATCH")
}

// By default, it gives up for good after a timeout.
func TestNodeRedisWithTheManualsSettingsOutlivesAPause(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{NoRace: true})
	round := scriptRounds(t, "node", "clients/dist/cut-off.js", "node-redis-alone", cluster.Node("us-east-1").Addr)
	untilItWorks := func(when string) {
		for began := time.Now(); !round(); time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > 40*time.Second {
				t.Fatalf("it fails %s the pause", when)
			}
		}
	}
	untilItWorks("before")
	cluster.Fault("pause us-east-1")
	time.Sleep(time.Second)
	cluster.Fault("resume us-east-1")
	untilItWorks("after")
}

// awaitCutOff waits until a node knows that it is cut off. One that keeps stalling never can, since
// it blames itself for the silence. Its clients must undo nothing either, so the story goes on.
func awaitCutOff(t *testing.T, addr string) {
	c := resptest.Dial(t, addr)
	for range 30 {
		if reply := testutil.Must(c.Conn.Do(time.Minute, "GET", "fare:0")); strings.HasPrefix(resptest.Text(reply), "-CLUSTERDOWN") {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Log("the node does not know that it is cut off")
}
