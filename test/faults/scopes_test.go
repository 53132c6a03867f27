package faults

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

func (r *rig) scope(prefix, regions string) {
	r.t.Helper()
	r.waypoint("scope", "add", prefix, regions, "--dir", r.dir)
}

// filesWith returns the files of some nodes, their logs and the scratch files that they
// have unlinked included, that hold a text.
func (r *rig) filesWith(text string, nodes []node) (found []string) {
	r.t.Helper()
	descriptors, _ := filepath.Glob("/proc/[0-9]*/fd/*") // none but on Linux
	for _, n := range nodes {
		paths := []string{r.logPath(n.Name)}
		r.must(filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				paths = append(paths, path)
			}
			return err
		}))
		for _, path := range descriptors {
			if target, _ := os.Readlink(path); strings.HasPrefix(target, n.Dir+"/") && strings.HasSuffix(target, "(deleted)") {
				paths = append(paths, path)
			}
		}
		for _, path := range paths {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) { // a journal's file may have just gone
				found = append(found, path)
			}
		}
	}
	return found
}

func TestScopedKeysLeaveNoTraceInOtherRegions(t *testing.T) {
	t.Parallel()
	r := start(t, 3, 3)
	outside, inside := r.nodesIn("us-east"), slices.Concat(r.nodesIn("us-west"), r.nodesIn("eu-west"))
	r.scope("passport:", "us-west,eu-west")
	holder, number, public := rand.Text(), rand.Text(), rand.Text()
	key := func(i int) string { return fmt.Sprint("passport:", holder, i) }

	// Every kind of write goes through the region outside.
	c, pipelined := r.connect(outside[0]), [][]string{{"SET", "fare", public}}
	for i := 5; i < 12; i++ {
		pipelined = append(pipelined, []string{"SET", key(i), number})
	}
	for _, reply := range r.insist(c, slices.Concat(pipelined, [][]string{
		{"WP.SET", key(0), number, "new", "ID", rawresp.NewID(0)},
		{"WP.ATOMIC", "new", "ID", rawresp.NewID(0), "SET", key(1), number, "SET", key(2), number},
		{"MSET", key(3), number, key(4), number},
		{"EXPIRE", key(3), "1000"},
	})...) {
		if reply.Kind == resp.Error {
			t.Errorf("a write got %s", reply.Text)
		}
	}
	for _, refused := range [][]string{{"MSET", key(0), number, "fare", number}, {"KEYS", "passport:*"}} {
		if _, refusal := r.once(outside[0], refused...); refusal != "ERR" {
			t.Errorf("%s got %q", refused[0], refusal)
		}
	}

	// The region outside could pass writes round a cut, and be copied from after a wipe.
	r.fault("cut", "us-west", "eu-west")
	r.insist(r.connect(inside[0]), []string{"SET", key(12), number})
	time.Sleep(1500 * time.Millisecond)
	r.fault("heal")
	r.each("wipe", []node{outside[1], inside[0], inside[4]})
	r.allReady(r.file.Nodes)
	for _, n := range r.file.Nodes {
		r.eventually(n.Name+" reads every key", func() bool {
			words := []string{"MGET", "fare"}
			for i := range 13 {
				words = append(words, key(i))
			}
			values := r.insist(r.connect(n), words)[0].Elems
			return string(values[0].Text) == public && !slices.ContainsFunc(values[1:], func(v resp.Value) bool { return string(v.Text) != number })
		})
	}

	for _, secret := range []string{holder, number} {
		if found := r.filesWith(secret, outside); found != nil {
			t.Errorf("%s is in %q", secret, found)
		}
		for _, n := range outside {
			var report survey.Report
			r.get(n, survey.ReportPath, &report)
			listed := r.insist(r.connect(n), []string{"SLOWLOG", "GET", "-1"}, []string{"KEYS", "*"})
			if told := fmt.Sprintf("%+v %s", report, texts(listed)); strings.Contains(told, secret) {
				t.Errorf("%s tells of %s: %s", n.Name, secret, told)
			}
		}
		if r.filesWith(secret, inside[:3]) == nil || r.filesWith(secret, inside[3:]) == nil || r.filesWith(public, outside) == nil {
			t.Error("the search does not find what is there")
		}
	}
	for region, want := range map[string]int{"us-east": 0, "eu-west": 13} {
		out, err := exec.CommandContext(t.Context(), r.binary, "export", "--dir", r.dir, "--region", region).Output()
		if r.must(err); bytes.Count(out, []byte(holder)) != want || !bytes.Contains(out, []byte("fare")) {
			t.Errorf("the export of %s is\n%s", region, out)
		}
	}
}

func texts(values []resp.Value) (all [][]byte) {
	for _, v := range values {
		all = append(append(all, v.Text), texts(v.Elems)...)
	}
	return all
}

// The load's snapshots span these scopes, and its sessions depend on writes in all of them.
func TestScopesThroughFaults(t *testing.T) {
	r := start(t, 3, 3)
	for prefix, regions := range map[string]string{
		"shared:1": "us-west", "shared:2": "us-east,eu-west", "contested:": "us-east,us-west",
		"owned:us-east": "us-east", "plain:us-east": "us-west",
	} {
		r.scope(prefix, regions)
	}
	l := r.startLoad()
	r.fault("pause", "us-west-1")
	time.Sleep(time.Second)
	r.fault("resume", "us-west-1")
	for _, cut := range [][]string{{"cut", "us-west"}, {"cut", "us-east", "eu-west"}} {
		r.fault(cut...)
		time.Sleep(1500 * time.Millisecond)
		r.fault("heal")
		time.Sleep(time.Second)
	}
	r.each("wipe", []node{r.node("us-west-2"), r.node("us-east-3")})
	r.allReady(r.file.Nodes)
	r.killAtOnce(r.nodesIn("us-west"))
	r.each("restart", r.nodesIn("us-west"))
	r.allReady(r.file.Nodes)
	time.Sleep(time.Second)
	l.finish()

	// A scope outlasts one of its regions.
	r.retire("eu-west")
	survivors := slices.Concat(r.nodesIn("us-east"), r.nodesIn("us-west"))
	r.mayCrash = true // its nodes exit
	for _, n := range survivors {
		r.eventually(n.Name+" has ended its history", func() bool { return r.status(n).Sealed != 0 })
	}
	time.Sleep(time.Second)
	r.audit(survivors...)
}

func TestFarCallsHoldUpNoOtherSession(t *testing.T) {
	cluster := start(t, 2, 3)
	cluster.scope("west:", "us-west")
	forEachClient(t, cluster, func(r *rig, run func(...clientLoad) *clientRun) {
		addrs, trip := r.file.Addrs("us-east"), r.file.RTT("us-east", "us-west")
		c := run(
			clientLoad{Name: "far writes", Addrs: addrs, Callers: 10, Key: "west:cart", SetBytes: 100},
			clientLoad{Name: "far reads", Addrs: addrs, Callers: 30, Key: "west:cart"},
			clientLoad{Name: "reads", Addrs: addrs, Callers: 2, Key: "fare", PauseMs: 5},
		)
		time.Sleep(500 * time.Millisecond)
		since := r.now()
		time.Sleep(time.Second)
		for load, limit := range map[string]time.Duration{"reads": trip / 4, "far reads": trip * 3 / 2, "far writes": trip * 3 / 2} {
			calls := c.ended(load, since)
			typical := calls[len(calls)*3/4]
			r.t.Logf("%s: %d calls, three in four within %v", load, len(calls), typical.Took)
			if i := slices.IndexFunc(calls, func(call clientCall) bool { return call.Error != "" }); i >= 0 {
				r.t.Errorf("%+v", calls[i])
			}
			if r.overran(load, typical.span, limit) {
				r.t.Errorf("that is over %v", limit)
			}
		}
	})
}
