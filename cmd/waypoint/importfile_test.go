package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func fileOf(t *testing.T, lines ...string) string {
	file := filepath.Join(t.TempDir(), "backup")
	testutil.NoError(t, os.WriteFile(file, []byte(strings.Join(lines, "\n")), 0o600))
	return file
}

// everyNode waits until each gives a reply that has some text.
func (s *slowImport) everyNode(command, text string) {
	s.t.Helper()
	for _, n := range s.cluster.File().Nodes {
		c := s.dial(n.Name)
		testutil.Eventually(s.t, n.Name+" answers "+command+" with "+text, func() bool {
			return strings.Contains(resptest.Text(c.Do(strings.Fields(command)...)), text)
		})
	}
}

func TestAnEmptiedClusterTakesAFileOnlyWithOverwrite(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})}
	dir, file, c := s.cluster.Dir(), filepath.Join(t.TempDir(), "backup"), s.dial("us-east-1")
	c.Expect("MSET hold 12A fare 399", "+OK")
	wantOutput(t, "2 exported", "export", "--dir", dir, file)
	c.Expect("DEL hold fare", ":2")
	wantOutput(t, "0 cached, 2 skipped", "import", "--dir", dir, file)

	s.forget(130 * time.Second)
	s.everyNode("WP.LOAD hold new UNUSED", "has forgotten")
	for _, fault := range []string{"wipe us-east-1", "restart us-east-1", "wipe us-east-2", "wipe us-east-3"} {
		s.cluster.Fault(fault)
		s.everyNode("WP.READY", "YES")
	}
	s.everyNode("WP.LOAD hold new UNUSED", "has forgotten")
	wantFailure(t, "import into a new cluster, or write every row with --overwrite", "import", "--dir", dir, file)
	wantFailure(t, "give --overwrite", "import", "--dir", dir, "--undo-deletes", file)
	s.everyNode("MGET hold fare", "*[_ _]")

	s.everyNode("SET fare 480", "+OK")
	wantOutput(t, "2 cached", "import", "--dir", dir, "--overwrite", file)
	s.everyNode("MGET hold fare", "*[$12A $399]")
}

func TestANewClusterTakesExportsOfAnyAgeThoughItEvictsAndIsCut(t *testing.T) {
	t.Parallel()
	s := startImportInto(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true, ServeArgs: []string{"--evict"}})
	s.awaitHalt()
	s.cluster.Fault("cut us-east us-west")
	west := s.dial("us-west-1")
	testutil.Eventually(t, "us-west writes", func() bool {
		return errors.Join(west.Do("SET", "fare", "455").Err(), west.Do("DEL", "seat").Err()) == nil
	})
	s.finish("5 cached, 1 skipped", `{"export_began_unix_ms":1}`, `{"key":"fare","value":"399"}`, `{"key":"hold","value":"12A"}`, `{"key":"hint","value":"7","disputed":true}`, `{"exported":3}`,
		`{"key":"hold","value":"older"}`, `{"key":"seat","value":"1"}`, `{"exported":2}`)
	s.cluster.Fault("heal")
	s.everyNode("MGET fare hold hint seat", "*[$455 $12A $7 _]")
	s.everyNode("WP.ROWS hold hint new", " $12A _]")
}

func TestALongRestoreOutlastsItsOwnRows(t *testing.T) {
	t.Parallel()
	const rows = 6000 // a batch for each lane
	s := startSlowImport(t, 1)
	for i := range rows {
		fmt.Fprintf(s.input, `{"key":"fare:%d","value":"399","expires_unix_ms":%d}`+"\n", i, time.Now().Add(35*time.Second).UnixMilli())
	}
	s.everyNode("GET fare:0", "$399")
	for ahead := 40 * time.Second; ahead <= 2*time.Minute; ahead += 40 * time.Second {
		s.leap(ahead)
		s.awaitRenewals(3)
	}
	fmt.Fprintf(s.input, `{"key":"hold","value":"12A"}`+"\n"+`{"exported":%d}`, rows+1)
	if err := errors.Join(s.input.Close(), s.cmd.Wait()); err != nil {
		t.Fatalf("%v:\n%s", err, &s.output)
	}
	s.everyNode("MGET fare:0 hold", "*[_ $12A]")
}
