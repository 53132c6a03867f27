package main

import (
	"os"
	"path/filepath"
	"testing"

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
