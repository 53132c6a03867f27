package faults

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/fares"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/transfer/jsonrows"
)

// document returns JSON that depends only on name. Most are of 1.5 KB, and some too large
// for a read to bring at once.
func document(name string) string {
	seed, size := keyspace.Hash([]byte(name)), 1500
	if seed%500 == 0 {
		size = 100 << 10
	}
	return string(fares.AppendFields(fmt.Appendf(nil, `{"name":%q`, name), size, seed)) + "}"
}

// holdsAll checks that each node gives the session exactly what it wrote.
func (s *session) holdsAll(want map[string]string, nodes ...node) {
	s.r.t.Helper()
	for _, n := range nodes {
		for keys := range slices.Chunk(slices.Sorted(maps.Keys(want)), 30) {
			reply := s.on(n).mustCall(slices.Concat([]string{"WP.MGET"}, keys, []string{s.token})...)
			for i, key := range keys {
				if got := string(reply.Elems[1+i].Text); got != want[key] {
					s.r.t.Fatalf("%s has %.80q for %s, want %.80q", n.Name, got, key, want[key])
				}
			}
		}
	}
}

func TestCompressedValuesComeBackWhole(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3, limitFlag)
	r.watchMemory(memoryLimit)
	r.expected = []string{"OOM"}
	s, want := r.session(r.nodesIn("us-east")...), map[string]string{}
	write := func(words ...string) bool {
		reply, ok := s.call(words...)
		if ok {
			s.token = string(reply.Text)
		} else if s.last.outcome != "OOM" {
			t.Fatal(s.last)
		}
		return ok
	}
	// fill writes documents, fifty at a time, until there are so many or memory is full.
	fill := func(count int) {
		for goal := len(want) + count; len(want) < goal; {
			keys, words := names(r.unique("offer:")+":", 50), []string{"WP.ATOMIC", s.token, "ID", rawresp.NewID(0)}
			for _, key := range keys {
				words = append(words, "SET", key, document(key))
			}
			if !write(words...) {
				return
			}
			for _, key := range keys {
				want[key] = document(key)
			}
		}
	}

	// The other region and one node miss the training, and get the dictionary with a backlog.
	r.fault("cut", "us-west")
	r.fault("kill", "us-east-3")
	s.on(r.nodesIn("us-east")[:2]...)
	fill(3000)
	for _, key := range names("single", 300) {
		want[key] = "7-tag:" + document(key)
		if strings.HasSuffix(key, "0") {
			miss := s.mustCall("WP.LOAD", key, s.token).Elems
			write("WP.FILL", key, want[key], string(miss[0].Text), string(miss[2].Text))
		} else {
			write("WP.SET", key, want[key], s.token, "ID", rawresp.NewID(0))
		}
		s.mustCall("EXPIRE", key, "3600")
		for prefix, value := range map[string]string{"7-tag:": want[key], "8-tag:": ""} {
			if got := s.mustCall("WP.LOAD", key, s.token, "PREFIX", prefix).Elems[1].Text; string(got) != value {
				t.Fatalf("%s with the prefix %s is %.80q", key, prefix, got)
			}
		}
	}
	r.fault("heal")
	r.fault("restart", "us-east-3")
	r.ready("us-east-3")
	s.holdsAll(want, r.file.Nodes...)

	// A write that races a load of the same row is not disputed, whatever its form.
	row, loader := document("raced"), r.session(r.nodesIn("us-west")...)
	miss := loader.mustCall("WP.LOAD", "raced", loader.token).Elems
	want["raced"] = row
	s.on(r.nodesIn("us-east")...)
	r.fault("cut", "us-west")
	own := r.session(r.nodesIn("us-east")...).mustCall("WP.SET", "raced", row, "new", "ID", rawresp.NewID(0)).Text
	time.Sleep(100 * time.Millisecond) // so that the fill is later by any clock
	filled := loader.mustCall("WP.FILL", "raced", row, string(miss[0].Text), string(miss[2].Text)).Text
	r.fault("heal")
	s.token += "." + string(own) + "." + string(filled)
	if got := s.mustCall("WP.ROWS", "raced", s.token).Elems[1].Text; string(got) != row {
		t.Errorf("the raced row is %.80q", got)
	}

	fill(10 * memoryLimit / 1500)
	written := 0
	for _, value := range want {
		written += len(value)
	}
	if t.Logf("%d MiB of JSON fit", written>>20); written < memoryLimit*5/4 || s.last.outcome != "OOM" {
		t.Errorf("that is too little, or memory never filled: %v", s.last)
	}
	r.fault("wipe", "us-west-2")
	r.ready("us-west-2")
	s.holdsAll(want, r.node("us-west-2"))
	r.dev.Kill()
	r.startAgain()
	s.holdsAll(want, r.node("us-east-3"), r.node("us-west-2"))

	path := filepath.Join(t.TempDir(), "export")
	r.waypoint("export", "--dir", r.dir, path)
	exported, err := os.ReadFile(path)
	r.must(err)
	for row, err := range jsonrows.ReadExport(bytes.NewReader(exported)) {
		if r.must(err); string(row.Value) != want[row.Key] {
			t.Fatalf("%s was exported as %.80q", row.Key, row.Value)
		}
		delete(want, row.Key)
	}
	if len(want) > 0 {
		t.Errorf("%d keys were not exported", len(want))
	}
}
