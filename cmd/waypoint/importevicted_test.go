package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

// A cut stands in for an eviction: either way, the region that is written in lacks the value.
func TestAnImportLeavesOutTheKeysThatAnEvictingReplicaHas(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true, ServeArgs: []string{"--evict"}})}
	file := filepath.Join(t.TempDir(), "backup")
	if err := os.WriteFile(file, []byte(`{"key":"fare","value":"399"}`+"\n"+`{"key":"hold","value":"12A"}`+"\n"+`{"exported":2}`), 0o600); err != nil {
		t.Fatal(err)
	}
	s.cluster.Fault("cut us-east us-west")
	east, west := s.dial("us-east-1"), s.dial("us-west-1")
	testutil.Eventually(t, "the fare is set", func() bool { return west.Do("SET", "fare", "455").Err() == nil })
	wantOutput(t, "2 cached", "import", "--dir", s.cluster.Dir(), "--region", "us-east", "--undo-deletes", file)
	testutil.Eventually(t, "only the hold is imported", func() bool { return resptest.Text(east.Do("MGET", "fare", "hold")) == "*[_ $12A]" })
}

// Each node spares the one fare that it has often read, and evicts the others.
func TestAnImportReplacesNoValueThatOneReplicaHasKept(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true, ServeArgs: []string{"--memory-limit=32MiB", "--evict"}})}
	nodes := s.cluster.File().Nodes
	for _, n := range nodes {
		c := s.dial(n.Name)
		c.Expect("SET fare:"+n.Name+" 455", "+OK")
		for range 15 {
			c.Do("GET", "fare:"+n.Name)
		}
	}
	ballast := testutil.Noise("", 64<<10)
	for page := range 15 {
		c := s.dial("us-east-1")
		for i := range 50 {
			testutil.NoError(t, c.Do("SET", fmt.Sprint(page, ":", i), ballast).Err())
		}
	}
	s.leap(70 * time.Second) // so that the evictions are forgotten
	catchUp := func(mark string) {
		s.dial("us-east-1").Expect("SET "+mark+" 1", "+OK")
		for _, n := range nodes {
			c := s.dial(n.Name)
			testutil.Eventually(t, n.Name+" has caught up", func() bool { return resptest.Text(c.Do("GET", mark)) == "$1" })
		}
	}
	catchUp("before")

	fareAt := func(node string) string { return resptest.Text(s.dial(node).Do("GET", "fare:"+node)) }
	var keepers []string
	file := filepath.Join(t.TempDir(), "backup")
	rows := fmt.Appendf(nil, `{"export_began_unix_ms":%s000}`+"\n"+`{"key":"hold","value":"12A"}`+"\n", s.dial("us-east-1").Do("TIME").Elems[0].Text)
	for _, n := range nodes {
		if fareAt(n.Name) == "$455" {
			keepers, rows = append(keepers, n.Name), fmt.Appendf(rows, `{"key":"fare:%s","value":"399"}`+"\n", n.Name)
		}
	}
	if len(keepers) == 0 {
		t.Fatal("no node has kept its fare")
	}
	testutil.NoError(t, os.WriteFile(file, fmt.Appendf(rows, `{"exported":%d}`, len(keepers)+1), 0o600))
	wantOutput(t, "cached", "import", "--dir", s.cluster.Dir(), "--region", "us-east", "--undo-deletes", file)
	s.dial("us-east-1").Expect("GET hold", "$12A")
	wantOutput(t, "cached", "import", "--dir", s.cluster.Dir(), "--region", "us-east", file)
	catchUp("after")
	for _, name := range keepers {
		if fareAt(name) == "$399" {
			t.Errorf("the fare that %s had kept is replaced", name)
		}
	}
}

func TestAnImportPassesOverAHolderThatHasCrashed(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	east := regionOf(t, cluster, "us-east")
	east.HolderOf = func(string) string { return cluster.Node("us-east-3").Addr }
	cluster.Fault("kill us-east-3")
	rows := transfer.Rows(func(sink transfer.Sink) error { return sink([]client.Row{{Key: "fare"}}) })
	if done, err := transfer.Import(t.Context(), cluster.Client("us-east-1"), rows, []transfer.Region{east}, nil); err != nil || done.Cached != 1 {
		t.Fatalf("the import gave %+v, %v", done, err)
	}
}
