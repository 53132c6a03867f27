package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/runtime/upgrade"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
)

// The parts of the story that the first release cannot be told.

func (s *story) retireThirdRegion() {
	file, err := clusterfile.Read(filepath.Join(s.dir, clusterfile.Name))
	testutil.NoError(s.t, err)
	s.command("region", "retire", file.Nodes[lastingNodes].Region)
}

// trimPlan keeps a dev cluster from waiting for retired nodes, and drops this machine's paths.
func (s *story) trimPlan() {
	path := filepath.Join(s.dir, "plan.json")
	var plan struct {
		clusterfile.File
		Shards int `json:"shards"`
	}
	text, err := os.ReadFile(path)
	testutil.NoError(s.t, err)
	testutil.NoError(s.t, json.Unmarshal(text, &plan))
	for _, n := range plan.Nodes[lastingNodes:] {
		testutil.NoError(s.t, os.RemoveAll(n.Dir))
	}
	plan.Nodes = plan.Nodes[:lastingNodes]
	for i := range plan.Nodes {
		plan.Nodes[i].Dir = ""
	}
	text, err = json.Marshal(plan)
	testutil.NoError(s.t, err)
	testutil.NoError(s.t, os.WriteFile(path, text, 0o600))
}

// restoreWest puts back a backup of the west. The east has the writes that it lacks.
func (s *story) restoreWest() {
	const quiet = 2 * time.Second // more than a restore leaves in doubt
	names, backup := []string{"us-west-1", "us-west-2", "us-west-3"}, s.t.TempDir()
	copyJournals := func(to, from string) {
		time.Sleep(quiet)
		for _, name := range names {
			s.fault("kill", name)
		}
		for _, name := range names {
			journal := filepath.Join(name, "journal")
			testutil.NoError(s.t, os.RemoveAll(filepath.Join(to, journal)))
			testutil.NoError(s.t, os.CopyFS(filepath.Join(to, journal), os.DirFS(filepath.Join(from, journal))))
		}
		s.revive("restart", names)
		time.Sleep(quiet)
	}
	copyJournals(backup, s.dir)
	s.eachKey("salvaged", func(key string) { set(s.west, key, "455", "new") })
	copyJournals(s.dir, backup)
	s.expectEverywhere("salvaged", []byte("455"))
}

// expectEverywhere waits for both regions to show a value, and takes a token that has seen it.
func (s *story) expectEverywhere(prefix string, value []byte) {
	s.eachKey(prefix, func(key string) {
		want := expectation{Key: key, Value: value}
		testutil.Eventually(s.t, "both regions agree on "+key, func() bool { return want.check(s.east, "new") == nil && want.check(s.west, "new") == nil })
		s.expect(key, value, string(s.east.do("WP.GET", key, "new").Elems[0].Text))
	})
}

// loseWest takes two disks of the west's group, which hides every value so far.
func (s *story) loseWest() {
	s.eachKey("hidden", func(key string) { s.east.do("WP.GET", key, set(s.west, key, "399", "new")) })
	s.restart("wipe", "us-west-1", "us-west-2")
}

// restartAll gives the cluster a restart that later tokens name, and earlier ones do not.
func (s *story) restartAll() {
	var names []string
	for _, n := range s.file.Nodes {
		names = append(names, n.Name)
	}
	s.restart("restart", names...)
}

// restart kills the nodes together, and brings them back by the given fault.
func (s *story) restart(fault string, names ...string) {
	for _, name := range names {
		s.fault("kill", name)
	}
	s.revive(fault, names)
}

func (s *story) revive(fault string, names []string) {
	for _, name := range names {
		s.fault(fault, name)
	}
	for _, n := range s.file.Nodes {
		testutil.Eventually(s.t, n.Name+" listens", func() bool {
			c, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", n.Addr)
			return err == nil && c.Close() == nil
		})
		c := dial(s.t, n)
		testutil.Eventually(s.t, n.Name+" is ready", func() bool { return string(c.try("WP.READY").Text) == "YES" })
	}
	s.connect()
}

func (s *story) writeNewerKinds(phase string) {
	e, w := s.east, s.west
	s.eachKey(phase+":atomic", func(key string) {
		token := atomic(w, set(e, key+":deleted", "399", "new"), "SET", key, "455", "DEL", key+":deleted")
		s.expect(key, []byte("455"), token)
		s.expect(key+":deleted", nil, token)
	})
	s.eachKey(phase+":revision", func(key string) { s.expect(key, []byte("row"), fill(e, key, "row", "new", "REV", "7")) })
	s.eachKey(phase+":retimed", func(key string) {
		e.do("SET", key, "ttl", "EX", "3600")
		e.do("EXPIRE", key, century)
		s.expectExpiring(key, string(e.do("WP.GET", key, "new").Elems[0].Text))
	})
}

// leaveMarks has an atomic write fail after its first step. A hash tag puts all of its keys in that step.
func (s *story) leaveMarks(prefix string) {
	words := []string{"WP.ATOMIC", "new", "ID", "*"}
	s.eachKey("{marks}"+prefix, func(key string) {
		s.expect(key, []byte("399"), set(s.east, key, "399", "new"))
		s.expect(key+":absent", nil, del(s.east, key+":absent", "new"))
		words = append(words, "SET", key, "never", "SET", key+":absent", "never")
	})
	s.fault("cut", "us-east-1")
	reply, err := s.east.raw.Do(patience, words...)
	if testutil.NoError(s.t, err); !refusedWith(reply, "TRYAGAIN") {
		s.t.Fatalf("an atomic write on a node that is cut off got %s", reply.Text)
	}
	s.fault("heal")
}

// commitLargeWrite returns while the values of an atomic write are still being applied.
func (s *story) commitLargeWrite() {
	const keys = 1000
	var ops []string
	for i := range keys {
		ops = append(ops, "SET", fmt.Sprint("unapplied:", i), "455")
	}
	token := atomic(s.east, "new", ops...)
	s.eachKey("unapplied", func(key string) { s.expect(key, []byte("455"), token) })
}

func atomic(c conn, token string, ops ...string) string {
	return string(c.do(append([]string{"WP.ATOMIC", token, "ID", "*"}, ops...)...).Text)
}

// The story depends on timing, so archives that are made again could lack what they are for.
func TestTheSecondReleasesJournalsHoldWhatItAdded(t *testing.T) {
	t.Parallel()
	for _, f := range fixtures {
		if f.release != secondRelease || f.name == kindsName {
			continue
		}
		dir := t.TempDir()
		unzip(t, f.path(), dir)
		found := readJournals(t, journalsIn(t, dir)...)
		for _, frame := range []string{"ClockOffsets", "History", "Watermarks", "Restarted", "Proposed", "Witnessed", "Destroyed", "Seals"} {
			if !found.frames[frame] {
				t.Errorf("%s has no %s that says anything", f.name, frame)
			}
		}
		failed, unfinished := 0, 0
		for mark := range found.marks {
			switch {
			case found.retired[mark]:
			case found.commits[mark]:
				unfinished++
			default:
				failed++
			}
		}
		if failed < 2 || unfinished == 0 && f.signal == os.Kill {
			t.Errorf("%s has the marks of %d atomic writes that failed, and of %d that are unfinished", f.name, failed, unfinished)
		}
	}
}

// contents is what some journals hold.
type contents struct {
	reader                  wire.Reader
	frames                  map[string]bool
	marks, commits, retired map[mvcc.Mark]bool
	// records has each key's last.
	records map[string]mvcc.Record
}

func journalsIn(t *testing.T, dir string) []string {
	t.Helper()
	journals, err := filepath.Glob(filepath.Join(dir, "*", "journal"))
	testutil.NoError(t, err)
	return journals
}

// readJournals opens the journals, which changes their files.
func readJournals(t *testing.T, paths ...string) *contents {
	t.Helper()
	found := &contents{
		frames: map[string]bool{}, records: map[string]mvcc.Record{},
		marks: map[mvcc.Mark]bool{}, commits: map[mvcc.Mark]bool{}, retired: map[mvcc.Mark]bool{},
	}
	for _, path := range paths {
		testutil.NoError(t, upgrade.Journal(path, new(topology.Map), slog.New(slog.DiscardHandler)))
		journal, _, err := wal.Open(path, wal.Replayer{Foresee: func([]byte) {}, Replay: found.add})
		testutil.NoError(t, err)
		testutil.NoError(t, journal.Close())
	}
	return found
}

func (c *contents) add(batch []byte) error {
	for len(batch) > 0 {
		_, message, rest, err := c.reader.Next(batch)
		if err != nil {
			return err
		}
		if frame := reflect.ValueOf(message).Elem(); !frame.IsZero() {
			c.frames[frame.Type().Name()] = true
		}
		var entries []*mvcc.Entry
		switch m := message.(type) {
		case *wire.Logged:
			entries = m.Run.Decoded()
		case *wire.State:
			entries = m.Entries
			for i := range m.Records {
				c.addRecord(m.Records[i].Key, &m.Records[i].Record)
			}
		}
		for _, e := range entries {
			c.addRecord(e.Key, &e.Record)
		}
		batch = rest
	}
	return nil
}

func (c *contents) addRecord(key []byte, r *mvcc.Record) {
	c.records[string(key)] = mvcc.Record{Flags: r.Flags, Packed: r.Packed, Value: bytes.Clone(r.Value), History: bytes.Clone(r.History)}
	if mark, ok := mvcc.FirstMark(r); ok {
		c.marks[mark] = true
	}
	if mark, ok := mvcc.MarkOfCommit(key); ok {
		c.commits[mark], c.retired[mark] = true, c.retired[mark] || r.Flags&mvcc.Dead != 0
	}
}
