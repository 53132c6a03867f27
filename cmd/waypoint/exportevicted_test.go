package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// Each node spares the fares that it has often read, and evicts the others.
func TestAnExportHasTheValuesThatOnlyOneReplicaHasKept(t *testing.T) {
	t.Parallel()
	const fares = 60
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true, ServeArgs: []string{"--memory-limit=32MiB", "--evict"}})
	nodes := cluster.File().Nodes
	var conns []*resptest.Conn
	for _, n := range nodes {
		conns = append(conns, resptest.Dial(t, n.Addr))
	}
	do := func(turn int, words ...string) (text string) {
		testutil.Eventually(t, words[0]+" is answered", func() bool {
			reply := conns[turn%len(conns)].Do(words...)
			text = resptest.Text(reply)
			return reply.Err() == nil
		})
		return text
	}
	for i := range fares {
		do(i, "SET", fmt.Sprint("fare:", i), "455")
		for range 15 {
			do(i, "GET", fmt.Sprint("fare:", i))
		}
	}
	ballast := testutil.Noise("", 64<<10)
	for i := range 750 {
		do(0, "SET", fmt.Sprint("page:", i), ballast)
	}

	var out string
	testutil.Eventually(t, "the export ends well", func() bool {
		var err error
		out, err = waypoint(t, "export", "--dir", cluster.Dir(), "--match", "fare:*")
		return err == nil
	})
	kept := 0
	for i := range fares {
		key := fmt.Sprint("fare:", i)
		if do(i, "GET", key) != "$455" {
			continue
		}
		kept++
		if rows := strings.Count(out, `"`+key+`"`); rows != 1 {
			t.Errorf("the export has %d rows for %s", rows, key)
		}
	}
	if kept == 0 {
		t.Error("no node has kept a fare")
	}
	cluster.Fault("kill " + nodes[2].Name)
	wantFailure(t, "SCAN at "+nodes[2].Addr, "export", "--dir", cluster.Dir(), "--match", "fare:*")
	wantOutput(t, "only one node has kept", "export", "--partial", "--dir", cluster.Dir(), "--match", "fare:*")
}
