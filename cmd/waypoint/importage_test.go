package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAnOldExportLoadsOnlyIntoAnEmptyClusterOrOnRequest(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})}
	dir, file, undated := s.cluster.Dir(), filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "undated")
	if err := os.WriteFile(undated, []byte(`{"key":"hold","value":"12A"}`+"\n"+`{"exported":1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	c := s.dial("us-east-1")
	write := func(command ...string) {
		testutil.Eventually(t, command[0]+" is answered", func() bool { return c.Do(command...).Err() == nil })
	}
	write("MSET", "hold", "12A", "fare", "399")
	wantOutput(t, "2 exported", "export", "--dir", dir, file)
	write("DEL", "hold")
	wantOutput(t, "0 cached, 2 skipped", "import", "--dir", dir, file)

	s.leap(50 * time.Second)
	wantFailure(t, "not within the last 45s", "import", "--dir", dir, file)
	wantFailure(t, "does not say when it began", "import", "--dir", dir, undated)
	c.Expect("GET hold", "_")
	wantOutput(t, "2 cached", "import", "--dir", dir, "--undo-deletes", file)
	c.Expect("GET hold", "$12A")

	write("DEL", "hold", "fare")
	s.leap(100 * time.Second)
	wantOutput(t, "2 cached", "import", "--dir", dir, file)
}
