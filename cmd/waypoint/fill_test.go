package main

import (
	"context"
	"fmt"
	"io"
	"iter"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transfer"
	"github.com/waypoint-cache/waypoint/internal/transfer/jsonrows"
)

func (s *slowImport) fill(input, want string, succeeds bool, args ...string) {
	s.t.Helper()
	cmd := exec.CommandContext(s.t.Context(), devtest.Binary(s.t), append([]string{"fill", "--dir", s.cluster.Dir()}, args...)...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); (err == nil) != succeeds || !strings.Contains(string(out), want) {
		s.t.Errorf("fill %q gave the error %v, and not %q:\n%s", args, err, want, out)
	}
}

func TestAClusterInUseIsFilledByAQueryButNotByAPipe(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})}
	s.dial("us-east-1").Expect("DEL fare waypoint:group:invalidated", ":0")
	s.fill(`{"key":"fare","value":"old"}
		{"key":"a","value":"old","group":"invalidated"}
		{"key":"seat","value":"2","rev":2}
		{"key":"seat","value":"3","rev":3}
		{"key":"seat","value":"1","rev":1}`, "2 cached, 3 skipped", true)
	s.everyNode("MGET fare a seat", "*[_ _ $3]")

	s.forget(130 * time.Second)
	s.fill(`{"key":"fare","value":"old"}`, "waypoint fill -- QUERY", false)
	keys := `{"key":"fare"}` + "\n" + `{"key":"seat"}`
	s.fill(keys, "the query: exit status 1", false, "--", "false")
	s.fill(keys, "the query's output: line 1", false, "--", "cat")
	s.fill(keys, "name that in the list of keys", false, "--", "sed", `s/.*/{"key":"&","value":"new","group":"g"}/`)
	s.fill(keys, "2 cached", true, "--ttl", "1h", "--", "sed", `s/.*/{"key":"&","value":"new"}/`)
	s.everyNode("MGET fare seat", "*[$new $3]")
	s.everyNode("TTL fare", ":3")
}

func TestAFillLosesToWhatIsWrittenDuringItsQuery(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})}
	c, loader := s.dial("us-east-1"), testutil.Must(transfer.NewLoader(t.Context(), regionOf(t, s.cluster, "us-east")))
	defer loader.Close()
	rows := func() io.Reader {
		return strings.NewReader(`{"key":"deleted","value":"old"}
			{"key":"written","value":"old"}
			{"key":"a","value":"old","group":"invalidated"}
			{"key":"b","value":"row","group":"kept"}`)
	}
	testutil.NoError(t, loader.Fill(t.Context(), jsonrows.ReadKeys(rows()), func(context.Context, []string) iter.Seq2[transfer.Row, error] {
		c.Expect("DEL deleted waypoint:group:invalidated", ":1")
		c.Expect("SET written new", "+OK")
		return jsonrows.Read(rows())
	}))
	c.Expect("MGET deleted written waypoint:group:invalidated b", fmt.Sprintf("*[_ $new _ $%srow]", c.Do("GET", "waypoint:group:kept").Text))
}
