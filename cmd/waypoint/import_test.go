package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

// slowImport is an import into us-east, which waits for its rows while time leaps.
type slowImport struct {
	t       *testing.T
	cluster *devtest.Cluster
	cmd     *exec.Cmd
	input   io.WriteCloser
	output  bytes.Buffer
}

func startSlowImport(t *testing.T, regions int) *slowImport {
	return startImportInto(t, devtest.Options{Regions: regions, NoDelay: true, NoRace: true})
}

func startImportInto(t *testing.T, cluster devtest.Options) *slowImport {
	s := &slowImport{t: t, cluster: devtest.Start(t, cluster)}
	s.cmd = exec.CommandContext(t.Context(), devtest.Binary(t), "import", "--dir", s.cluster.Dir())
	s.cmd.Stdout = &s.output
	s.cmd.Stderr = &s.output
	var err error
	if s.input, err = s.cmd.StdinPipe(); err != nil {
		t.Fatal(err)
	}
	if err := s.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	s.awaitRenewals(1)
	return s
}

// awaitHalt gives the import one row, and waits until it has halted decisions. It then needs no other region.
func (s *slowImport) awaitHalt() {
	fmt.Fprintln(s.input, `{"key":"first","value":"1"}`+"\n"+`{"exported":1}`)
	testutil.Eventually(s.t, "the halt is in effect", func() bool {
		out, _ := waypoint(s.t, "home", "list", "--dir", s.cluster.Dir())
		return strings.Contains(out, "after an import") && !strings.Contains(out, "not yet in effect")
	})
}

// finish gives the import its last lines. It must succeed, and say want.
func (s *slowImport) finish(want string, lines ...string) {
	s.t.Helper()
	fmt.Fprintln(s.input, strings.Join(lines, "\n"))
	if err := errors.Join(s.input.Close(), s.cmd.Wait()); err != nil || !strings.Contains(s.output.String(), want) {
		s.t.Fatalf("error %v; want %q in:\n%s", err, want, &s.output)
	}
}

func (s *slowImport) dial(name string) *resptest.Conn {
	return resptest.Dial(s.t, s.cluster.Node(name).Addr)
}

var renewalCalls = regexp.MustCompile(`cmdstat_wp.retain:calls=(\d+)`)

func (s *slowImport) awaitRenewals(more int) {
	conns := []*resptest.Conn{s.dial("us-east-1"), s.dial("us-east-2"), s.dial("us-east-3")}
	count := func() (sum int) {
		for _, c := range conns {
			if found := renewalCalls.FindSubmatch(c.Do("INFO", "commandstats").Text); found != nil {
				calls, _ := strconv.Atoi(string(found[1]))
				sum += calls
			}
		}
		return sum
	}
	want := count() + more
	testutil.Eventually(s.t, "the import renews its lease", func() bool { return count() >= want })
}

// leap sets every wall clock so far ahead, and waits for cluster time to follow, in some regions or all.
func (s *slowImport) leap(ahead time.Duration) {
	for _, n := range s.cluster.File().Nodes {
		s.cluster.Fault(fmt.Sprint("skew ", n.Name, " ", ahead))
	}
	for _, n := range s.cluster.File().Nodes {
		c := s.dial(n.Name)
		testutil.Eventually(s.t, n.Name+" follows its clock", func() bool {
			seconds, _ := strconv.ParseInt(string(c.Do("TIME").Elems[0].Text), 10, 64)
			return time.Until(time.Unix(seconds, 0)) > ahead-2*time.Second
		})
	}
}

func TestALongImportLosesToDeletesThroughRestarts(t *testing.T) {
	t.Parallel()
	s := startSlowImport(t, 2)
	s.dial("us-east-1").Expect("DEL east", ":0")
	s.dial("us-west-1").Expect("DEL west", ":0")
	s.leap(40 * time.Second)
	s.awaitRenewals(2)
	for node, fault := range map[string]string{"us-east-1": "restart", "us-east-2": "wipe", "us-west-1": "restart"} {
		s.cluster.Fault(fault + " " + node)
		c := s.dial(node)
		testutil.Eventually(t, node+" serves", func() bool { return string(c.Do("WP.READY").Text) == "YES" })
	}
	s.leap(80 * time.Second)
	s.awaitRenewals(3) // by now the deletes would have been forgotten

	fmt.Fprintln(s.input, `{"key":"east","value":"old"}
		{"key":"west","value":"old"}
		{"key":"other","value":"old"}
		{"exported":3}`)
	s.input.Close()
	if err := s.cmd.Wait(); err != nil || !strings.Contains(s.output.String(), "1 cached, 2 skipped") {
		t.Fatalf("error %v:\n%s", err, &s.output)
	}
	for _, n := range s.cluster.File().Nodes {
		c := s.dial(n.Name)
		testutil.Eventually(t, n.Name+" has the one row", func() bool {
			return resptest.Text(c.Do("MGET", "east", "west", "other")) == "*[_ _ $old]" && c.Do("DBSIZE").Int == 1
		})
	}
}

// forget makes time leap, and waits until the cluster has purged some tombstone.
func (s *slowImport) forget(ahead time.Duration) {
	s.leap(ahead)
	flags := loadFlags{clusterFlags: clusterFlags{Dir: s.cluster.Dir()}}
	testutil.Eventually(s.t, "a tombstone is purged", func() bool { return errors.Is(flags.remembersAll(s.t.Context()), transfer.ErrForgotten) })
}

func TestTheLeaseOfADeadImportLapses(t *testing.T) {
	t.Parallel()
	s := startSlowImport(t, 1)
	s.dial("us-east-1").Expect("DEL hold", ":0")
	if err := s.cmd.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = s.cmd.Wait() // it reports the signal
	s.forget(130 * time.Second)
}
