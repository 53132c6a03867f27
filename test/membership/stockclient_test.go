package membership

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// runPython starts a program that answers each line of its input with one of its own.
func runPython(t *testing.T, args ...string) (io.Writer, *bufio.Scanner) {
	cmd := devtest.InstallPython(t).Command(args...)
	cmd.Stderr = t.Output()
	in, lines := testutil.Must(cmd.StdinPipe()), bufio.NewScanner(testutil.Must(cmd.StdoutPipe()))
	testutil.NoError(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return in, lines
}

// The client has its default settings, so it knows only the nodes in the slots that it last read.
func TestRedisPyOutlivesEveryNodeThatItKnew(t *testing.T) {
	r := start(t, 3)
	in, lines := runPython(t, "testdata/cluster_client.py", r.Node("us-east-1").Addr)
	// The client's answer names the nodes that it knows.
	works := func(when, unlike string) (answer string) {
		t.Helper()
		testutil.Eventually(t, "redis-py works "+when, func() bool {
			if _, err := fmt.Fprintln(in); err != nil || !lines.Scan() {
				t.Fatalf("redis-py gave up %s", when)
			}
			answer = lines.Text()
			return strings.HasPrefix(answer, "ok") && answer != unlike
		})
		return answer
	}
	first := works("at first", "")
	old := []string{"us-east-1", "us-east-2", "us-east-3"}
	r.run(append([]string{"add"}, r.serve(home, 4, 6)...)...)
	r.run(append([]string{"drain"}, old...)...)
	works("with the new nodes", first)
	for _, name := range old {
		r.Fault("kill " + name)
	}
	works("once the drained nodes have stopped", first)
}

func TestRedisPyPipelinesLeaveANodeAndCountOnce(t *testing.T) {
	for _, name := range []string{"pipelines cut", "pipelines drain", "tasks cut", "tasks drain"} {
		t.Run(name, func(t *testing.T) {
			program, fault, _ := strings.Cut(name, " ")
			r := start(t, 3)
			r.Home("set", "s", home) // the counters begin with "sold:" and "seats:"
			victim := r.Node("us-east-1")
			in, lines := runPython(t, "testdata/cluster_"+program+".py", victim.Addr)
			worksUntil := func(what string, usesVictim bool) {
				t.Helper()
				testutil.Eventually(t, "redis-py "+what, func() bool {
					if _, err := fmt.Fprintln(in); err != nil || !lines.Scan() || strings.HasPrefix(lines.Text(), "twice") {
						t.Fatalf("before redis-py %s, it said %q", what, lines.Text())
					}
					return strings.HasPrefix(lines.Text(), "ok") && strings.Contains(lines.Text(), victim.Addr) == usesVictim
				})
			}
			worksUntil("uses the node", true)
			if fault == "cut" {
				r.Fault("cut " + victim.Name)
			} else {
				r.run(append([]string{"add"}, r.serve(home, 4, 4)...)...)
				r.run("drain", victim.Name)
			}
			worksUntil("leaves the node", false)
		})
	}
}

func TestPipelinesOfRedisPyWithNoNameCountOnce(t *testing.T) {
	r := start(t, 3)
	r.Home("set", "sold:", home)
	victim := r.Node("us-east-1")
	in, lines := runPython(t, "testdata/cluster_pipelines.py", victim.Addr, "unnamed")
	counts := func(outcome string) bool {
		if _, err := fmt.Fprintln(in); err != nil || !lines.Scan() {
			t.Fatal("redis-py gave up")
		}
		return strings.HasPrefix(lines.Text(), outcome)
	}
	testutil.Eventually(t, "redis-py works", func() bool { return counts("ok") })
	r.Fault("cut " + victim.Name)
	node := resptest.Dial(t, victim.Addr)
	testutil.Eventually(t, "the node knows of the cut", func() bool {
		return strings.Contains(string(node.Do("CLUSTER", "INFO").Text), "cluster_state:fail")
	})
	twice := counts("twice")
	t.Log(lines.Text())
	testutil.ExpectFailure(t, twice, "it cannot be told from ioredis, so it gets MASTERDOWN")
}

func TestAnIdleRedisPyOutlivesEveryNodeThatItKnew(t *testing.T) {
	r := start(t, 3)
	in, lines := runPython(t, "testdata/cluster_client.py", r.Node("us-east-1").Addr)
	works := func() bool {
		_, err := fmt.Fprintln(in)
		return err == nil && lines.Scan() && strings.HasPrefix(lines.Text(), "ok")
	}
	testutil.Eventually(t, "redis-py works at first", works)
	old := []string{"us-east-1", "us-east-2", "us-east-3"}
	r.run(append([]string{"add"}, r.serve(home, 4, 6)...)...)
	r.run(append([]string{"drain"}, old...)...)
	for _, name := range old {
		r.Fault("kill " + name)
	}
	testutil.ExpectFailure(t, !works(), "it made no call that a node could have answered with the news")
}
