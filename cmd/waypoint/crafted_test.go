package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// insist pipelines commands, and sends again those that a busy node refuses. It returns the last reply that came.
func insist(t *testing.T, c *resptest.Conn, commands ...[]string) (last resp.Value) {
	t.Helper()
	testutil.Eventually(t, commands[0][0]+" is answered", func() bool {
		var input []byte
		for _, words := range commands {
			input = resp.AppendCommand(input, words...)
		}
		c.Send(string(input))
		var refused [][]string
		for _, words := range commands {
			if last = c.Reply(); resptest.Retryable(last) || strings.HasPrefix(resptest.Text(last), "-BUSY") {
				refused = append(refused, words)
			} else {
				testutil.NoError(t, last.Err())
			}
		}
		commands = refused
		return len(commands) == 0
	})
	return last
}

// The crafted keys have their victim's prefix, shard and whole hash.
func TestCraftedKeysShutOutNoOther(t *testing.T) {
	t.Parallel()
	const victim, crafted = "{g}:ada", 10_000
	cluster := devtest.Start(t, devtest.Options{NoRace: true})
	dial := func(node string) *resptest.Conn { return resptest.Dial(t, cluster.Node(node).Addr) }
	var sets [][]string
	for i := range crafted {
		key := keyspacetest.KeyUnder(fmt.Sprintf("{g}:%c%011d", 'A'+i%60, i), keyspace.Hash([]byte(victim)))
		if keyspace.Hash(key) != keyspace.Hash([]byte(victim)) {
			t.Fatal("the keys' hash is no longer XXH64")
		}
		sets = append(sets, []string{"WP.SET", string(key), "crafted", "new", "ID", "*"})
	}
	for batch := range slices.Chunk(sets, 100) {
		c := dial("us-east-1")
		insist(t, c, batch...)
		c.Close()
	}
	token := string(insist(t, dial("us-east-1"), []string{"WP.SET", victim, "455", "new", "ID", "*"}).Text)

	cluster.Fault("restart us-east-1")
	cluster.Fault("wipe us-east-2")
	testutil.NoError(t, cluster.WaitReady(t.Context()))
	cluster.AwaitVisible(t, token)
	nodes, listed := cluster.File().Nodes, map[string]bool{}
	for step, cursor := 0, "0"; step == 0 || cursor != "0"; step++ {
		c := dial(nodes[step%len(nodes)].Name)
		if got := resptest.Text(insist(t, c, []string{"MGET", victim, sets[0][1], sets[crafted-1][1]})); got != "*[$455 $crafted $crafted]" {
			t.Fatalf("step %d read %s", step, got)
		}
		page := insist(t, c, []string{"SCAN", cursor, "COUNT", "1"})
		for _, key := range page.Elems[1].Elems {
			listed[string(key.Text)] = true
		}
		cursor = string(page.Elems[0].Text)
		c.Close()
	}
	if len(listed) != crafted+1 {
		t.Errorf("SCAN gave %d of %d keys", len(listed), crafted+1)
	}
}
