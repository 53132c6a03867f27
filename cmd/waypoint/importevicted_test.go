package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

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
	s.forget(70 * time.Second)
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
	wantFailure(t, "--overwrite", "import", "--dir", s.cluster.Dir(), "--region", "us-east", file)
	wantFailure(t, "--overwrite", "fill", "--dir", s.cluster.Dir(), "--region", "us-east")
	catchUp("after")
	for _, name := range keepers {
		if fareAt(name) == "$399" {
			t.Errorf("the fare that %s had kept is replaced", name)
		}
	}
}
