package wal

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// rig is a directory on a machine of its own, and the batches appended there.
type rig struct {
	testing.TB
	machine
	journal string
	*Journal
	batches []string
}

func newRig(tb testing.TB) *rig {
	r := &rig{TB: tb, machine: machine{boot: 1}, journal: filepath.Join(tb.TempDir(), "node", "journal")}
	r.expect(Recovery{Empty: true}, 0)
	tb.Cleanup(r.kill)
	return r
}

func ignore([]byte) {}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) add(n int) {
	r.Helper()
	for range n {
		i := len(r.batches)
		r.addBatch(strings.Repeat(fmt.Sprint(i), i%4*3))
	}
}

func (r *rig) addBatch(batch string) {
	r.Helper()
	r.must(r.Append([]byte(batch)))
	r.batches = append(r.batches, batch)
}

func (r *rig) rotate() uint64 {
	mark, err := r.Rotate()
	r.must(err)
	return mark
}

// drain puts every batch in a segment, without a sync.
func (r *rig) drain() { r.must(r.tail.drain(r.current)) }

// kill stops the journal as the death of its process would.
func (r *rig) kill() {
	if r.Journal != nil && !r.released {
		r.must(r.release())
	}
}

func (r *rig) reboot() { r.kill(); r.boot++ }

// reopen starts as a caller does that syncs in the background.
func (r *rig) reopen() Recovery {
	r.Helper()
	recovery := r.begin()
	r.must(r.SetAlwaysSynced(false))
	return recovery
}

// begin opens the journal, which must replay a prefix of what was appended.
func (r *rig) begin() Recovery {
	r.Helper()
	r.kill()
	var foreseen, got []string
	j, recovery, err := r.open(r.journal,
		Replayer{Foresee: func(b []byte) { foreseen = append(foreseen, string(b)) }, Replay: func(b []byte) error { got = append(got, string(b)); return nil }})
	r.must(err)
	if !slices.Equal(foreseen, got) {
		r.Fatalf("foresaw %.20q, and replayed %.20q", foreseen, got)
	}
	if len(got) > len(r.batches) || !slices.Equal(got, r.batches[:len(got)]) {
		r.Fatalf("replayed %.20q, which does not start %.20q", got, r.batches)
	}
	if !recovery.Whole && !recovery.Empty && recovery.Problem == "" {
		r.Fatalf("%+v does not say why", recovery)
	}
	r.Journal, r.batches = j, got
	return recovery
}

// expect reopens. The Problem must contain that of want, or both be empty.
func (r *rig) expect(want Recovery, batches int) {
	r.Helper()
	got := r.reopen()
	if want.Problem != "" && strings.Contains(got.Problem, want.Problem) {
		got.Problem = want.Problem
	}
	if got != want || len(r.batches) != batches {
		r.Fatalf("got %+v with %d batches; want %+v with %d", got, len(r.batches), want, batches)
	}
}

// files maps paths under a directory to their contents.
type files map[string][]byte

func (r *rig) read(dir string) files {
	all := files{}
	r.must(fs.WalkDir(os.DirFS(dir), ".", func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			all[path], err = os.ReadFile(filepath.Join(dir, path))
		}
		return err
	}))
	return all
}

// restore writes over the files in dir, so that a witness stays the same file.
func (r *rig) restore(dir string, all files) {
	r.kill()
	r.must(os.MkdirAll(dir, dirMode))
	entries, err := os.ReadDir(dir)
	r.must(err)
	for _, e := range entries {
		if all[e.Name()] == nil {
			r.must(os.RemoveAll(filepath.Join(dir, e.Name())))
		}
	}
	for name, b := range all {
		r.must(os.WriteFile(filepath.Join(dir, name), b, fileMode))
	}
}

func (r *rig) edit(name string, change func([]byte) []byte) {
	path := filepath.Join(r.journal, name)
	b, err := os.ReadFile(path)
	r.must(err)
	r.must(os.WriteFile(path, change(b), fileMode))
}

// keptAside reports whether a subdirectory holds this file from a byte on, and a hole before.
func (r *rig) keptAside(name string, content []byte, from int) bool {
	want := append(make([]byte, from), content[from:]...)
	for path, b := range r.read(r.journal) {
		if path != name && filepath.Base(path) == name && bytes.Equal(b, want) {
			return true
		}
	}
	return false
}
