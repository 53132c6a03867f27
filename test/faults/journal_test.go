package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// spoilJournal edits the newest journal file of a node that is down.
func (r *rig) spoilJournal(n node, edit func([]byte) []byte) {
	r.t.Helper()
	files, err := filepath.Glob(filepath.Join(n.Dir, "journal", "journal-*.log"))
	if r.must(err); len(files) == 0 {
		r.t.Fatalf("%s has no journal", n.Name)
	}
	path := files[len(files)-1]
	data, err := os.ReadFile(path)
	r.must(err)
	r.must(os.WriteFile(path, edit(data), 0o600))
}

// Every process is killed, and one journal is spoiled before they start again.
// There is no other region, so the two whole journals must be enough.
func TestSpoiledJournal(t *testing.T) {
	for name, edit := range map[string]func([]byte) []byte{
		"torn":           func(b []byte) []byte { return b[:len(b)-7] },
		"cut in half":    func(b []byte) []byte { return b[:len(b)/2] },
		"a bit flipped":  func(b []byte) []byte { b[len(b)/2] ^= 4; return b },
		"header damaged": func(b []byte) []byte { clear(b[:16]); return b },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := start(t, 1, 3)
			victim := r.file.Nodes[1]
			l := r.startBookings(2*time.Second, anyMayAbort)
			r.dev.Kill()
			r.spoilJournal(victim, edit)
			before := len(r.log(victim.Name))
			r.startAgain()
			if said := r.log(victim.Name)[before:]; !strings.Contains(said, "WARN") || !strings.Contains(said, "journal-0") {
				t.Errorf("no warning names the file:\n%s", said)
			}
			l.finish()
		})
	}
}
