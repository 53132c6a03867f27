package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transfer"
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

func TestARestoreTakesAnOldExportAfterAFreshOne(t *testing.T) {
	t.Parallel()
	const rows = 3000 // several batches
	s := startSlowImport(t, 1)
	fmt.Fprintf(s.input, `{"export_began_unix_ms":%d}`+"\n", time.Now().UnixMilli())
	for i := range rows {
		fmt.Fprintf(s.input, `{"key":"fare:%d","value":"399"}`+"\n", i)
	}
	fmt.Fprintf(s.input, `{"exported":%d}`+"\n", rows)
	c := s.dial("us-east-1")
	testutil.Eventually(t, "the first row is cached", func() bool { return string(c.Do("GET", "fare:0").Text) == "399" })
	fmt.Fprintln(s.input, `{"key":"hold","value":"12A"}`+"\n"+`{"exported":1}`)
	if err := errors.Join(s.input.Close(), s.cmd.Wait()); err != nil {
		t.Fatalf("%v:\n%s", err, &s.output)
	}
	testutil.Eventually(t, "the old row is cached", func() bool { return string(c.Do("GET", "hold").Text) == "12A" })
}

func TestAnExportFromBehindALongCutCountsAsOld(t *testing.T) {
	t.Parallel()
	cluster, file := devtest.Start(t, devtest.Options{Regions: 3, NoDelay: true, NoRace: true}), filepath.Join(t.TempDir(), "backup")
	s := &slowImport{t: t, cluster: cluster}
	east, far := s.dial("us-east-1"), s.dial("eu-west-1")
	testutil.Eventually(t, "the keys are set", func() bool { return far.Do("MSET", "hold", "12A", "fare", "399").Err() == nil })
	eastShows := func(want string) {
		testutil.Eventually(t, "us-east shows "+want, func() bool { return resptest.Text(east.Do("MGET", "hold", "fare")) == want })
	}
	eastShows("*[$12A $399]")
	cluster.Fault("cut eu-west")
	testutil.Eventually(t, "the hold is deleted", func() bool { return far.Do("DEL", "hold").Err() == nil })
	s.leap(70*time.Second, "us-east", "us-west")
	wantOutput(t, "2 exported", "export", "--dir", cluster.Dir(), "--region", "us-east", file)
	cluster.Fault("heal")
	eastShows("*[_ $399]")
	testutil.Eventually(t, "the export is refused for its age", func() bool {
		out, err := waypoint(t, "import", "--dir", cluster.Dir(), file)
		if err == nil {
			t.Fatalf("it was taken: %s", out)
		}
		return strings.Contains(out, "would come back, and so would groups")
	})
}

func TestAnImportDoesNotBeginWhileARegionIsCutOff(t *testing.T) {
	t.Parallel()
	cluster, file := devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true}), filepath.Join(t.TempDir(), "backup")
	if err := os.WriteFile(file, []byte(`{"key":"hold","value":"12A"}`+"\n"+`{"exported":1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.Fault("cut us-east us-west")
	wantFailure(t, "us-west is out of touch with us-east", "import", "--dir", cluster.Dir(), "--region", "us-east", file)
	wantOutput(t, "1 cached", "import", "--dir", cluster.Dir(), "--region", "us-east", "--undo-deletes", file)
}

func TestAnImportDoesNotBeginWhileAScopesRegionsAreParted(t *testing.T) {
	t.Parallel()
	cluster, file := devtest.Start(t, devtest.Options{Regions: 3, NoDelay: true, NoRace: true}), filepath.Join(t.TempDir(), "backup")
	testutil.NoError(t, os.WriteFile(file, []byte(`{"key":"far:hold","value":"12A"}`+"\n"+`{"exported":1}`), 0o600))
	wantOutput(t, "far:", "scope", "add", "far:", "us-west,eu-west", "--dir", cluster.Dir())
	command := []string{"import", "--dir", cluster.Dir(), "--region", "us-east", file}
	wantOutput(t, "1 cached", command...)
	cluster.Fault("cut us-west eu-west")
	wantFailure(t, "west is out of touch with", command...)
}

// A cut stands in for evictions: either way, the region that is written in lacks the value.
func TestAnImportLeavesOutTheKeysThatAnotherRegionHas(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true})}
	s.cluster.Fault("cut us-east us-west")
	west := s.dial("us-west-1")
	testutil.Eventually(t, "the fare is set", func() bool { return west.Do("SET", "fare", "455").Err() == nil })
	rows := transfer.Rows(func(sink transfer.Sink) error { return sink([]client.Row{{Key: "fare"}, {Key: "hold"}}) })
	others := []transfer.Region{regionOf(t, s.cluster, "us-west")}
	if done, err := transfer.Import(t.Context(), s.cluster.Client("us-east-1"), rows, others, nil); err != nil || done.Cached != 2 {
		t.Fatalf("the import gave %+v, %v", done, err)
	}
	s.dial("us-east-1").Expect("MGET fare hold", "*[_ $]")
}
