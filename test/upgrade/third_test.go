package upgrade

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// The parts of the story that only the third release and later ones can be told.

const (
	// scopePrefix begins the keys that only the east keeps.
	scopePrefix = "east:"
	// lastPrefix begins the keys that are written just before the cluster ends.
	lastPrefix = "last"
	// revision is large, so that its bytes are not found in a record by chance.
	revision = 0x123456789abc
)

// rowState is what that release's WP.ROWS did with a key's value.
type rowState string

const (
	served   rowState = "served"
	disputed rowState = "disputed"
	// A hint is a miss for WP.ROWS in every later release. No load replaces one that a decision made.
	hinted      rowState = "hint"
	decidedHint rowState = "decided hint"
)

// document returns JSON that only a dictionary shrinks much. The scope's has other fields, and so needs its own.
func document(key string) string {
	fields := `"origin":"Lisbon","destination":"Reykjavik","cabin":"premium economy","refundable":false,"baggage":"one checked piece","carrier":"Atlantic"`
	if strings.HasPrefix(key, scopePrefix) {
		fields = `"traveller":"anonymous guest","newsletter":true,"preferred_seat":"window, near the front","meal":"vegetarian","loyalty_tier":"silver"`
	}
	return fmt.Sprintf(`{"key":%q,%s}`, key, fields)
}

// trainDictionaries gives one node several times the values that it takes to train.
func (s *story) trainDictionaries() {
	const keys, writes = 200, 2000
	for _, prefix := range []string{"", scopePrefix} {
		for i := range writes {
			key := fmt.Sprint(prefix, "sample:", i%keys)
			set(s.east, key, document(key), "new")
		}
	}
}

func (s *story) writeDocuments(prefix string) {
	s.eachKey(prefix+":document", func(key string) { s.expectRow(key, document(key), served, set(s.east, key, document(key), "new")) })
}

func (s *story) writeNewestKinds(phase, release string) {
	e, w := s.east, s.west
	for _, prefix := range []string{phase, scopePrefix + phase} {
		s.writeDocuments(prefix)
		s.eachKey(prefix+":row", func(key string) {
			s.expectRow(key, document(key), served, fill(e, key, document(key), "new", "REV", fmt.Sprint(revision)))
		})
		s.eachKey(prefix+":together", func(key string) {
			token := atomic(w, "new", "SET", key, document(key), "SET", key+":too", document(key))
			s.expect(key, []byte(document(key)), token)
			s.expect(key+":too", []byte(document(key)), token)
		})
		s.eachKey(prefix+":persisted", func(key string) {
			e.do("SET", key, document(key), "EX", "3600")
			e.do("PERSIST", key)
			s.expect(key, []byte(document(key)), string(e.do("WP.GET", key, "new").Elems[0].Text))
		})
	}

	if decides(release) { // it lets no fill dispute a Set
		return
	}
	// Only the digest of the fill that lost keeps such a write from read-through calls.
	s.fault("cut", "us-east", "us-west")
	s.eachKey(phase+":disputed", func(key string) {
		write := set(w, key, "399", "new")
		time.Sleep(20 * time.Millisecond) // more than the regions' clocks differ
		s.expectRow(key, "399", disputed, write+"."+fill(e, key, "455", "new"))
	})
	s.fault("heal")
	for _, want := range s.expected {
		testutil.Eventually(s.t, "the release has the row "+want.Key, func() bool { return want.checkRowAs(want.Row, e) == nil && want.checkRowAs(want.Row, w) == nil })
	}
}

func (s *story) expectRow(key, value string, row rowState, token string) {
	s.expected = append(s.expected, expectation{Key: key, Value: []byte(value), Token: token, Row: row})
}

// checkRow requires that the row is served unless it is a hint, since a write with no revision counts as a Set.
func (want expectation) checkRow(c conn) error {
	if want.Row == hinted || want.Row == decidedHint {
		return want.checkRowAs(disputed, c)
	}
	return want.checkRowAs(served, c)
}

func (want expectation) checkRowAs(state rowState, c conn) error {
	if want.Row == "" {
		return nil
	}
	got := c.do("WP.ROWS", want.Key, want.Token).Elems[1].Text
	if state == served && bytes.Equal(got, want.Value) || state == disputed && got == nil {
		return nil
	}
	return fmt.Errorf("%s: the row %s is %.40q, want it %s", c.node, want.Key, got, want.Row)
}

// adoptWitnesses makes unpacked journals look as a kill left them, where copies would look
// like a loss of power. A witness says how far its journal got, and then names its own file
// and the boot. So each gives that first part to a new witness, which takes its place.
func adoptWitnesses(t *testing.T, dir string) {
	t.Helper()
	const name, progressBytes = "journal.witness", 16
	for _, journal := range journalsIn(t, dir) {
		old, err := os.ReadFile(filepath.Join(journal, name))
		testutil.NoError(t, err)
		empty := t.TempDir()
		readJournals(t, empty)
		witness, err := os.ReadFile(filepath.Join(empty, name))
		testutil.NoError(t, err)
		copy(witness, old[:progressBytes])
		testutil.NoError(t, os.WriteFile(filepath.Join(empty, name), witness, 0o600))
		testutil.NoError(t, os.Rename(filepath.Join(empty, name), filepath.Join(journal, name)))
	}
}

// Training and syncs depend on timing, so archives that are made again could lack what they are for.
func TestTheThirdReleasesJournalsHoldWhatItAdded(t *testing.T) {
	t.Parallel()
	for _, f := range fixtures {
		if f.release != thirdRelease && f.release != fourthRelease || f.name == kindsName {
			continue
		}
		dir := t.TempDir()
		unzip(t, f.path(), dir)
		if f.inPlace {
			checkOnlyTailsHold(t, dir, fmt.Sprint(lastPrefix, ":document:", keysPerKind-1))
		}
		east := readJournals(t, filepath.Join(dir, "us-east-1", "journal")).records
		for _, phase := range []string{"checkpoint", "tail"} {
			dictionaries := map[pack.ID]bool{}
			for _, key := range []string{phase + ":row:0", scopePrefix + phase + ":row:0"} {
				r := east[key]
				if !r.Packed || pack.DictionaryOf(r.Value) == 0 {
					t.Errorf("%s: %s is not compressed with a dictionary", f.name, key)
				}
				dictionaries[pack.DictionaryOf(r.Value)] = true
				digest := binary.LittleEndian.AppendUint32(nil, uint32(xxhash.Sum64String(document(key))>>32))
				if f.release == thirdRelease && !bytes.Contains(r.History, digest) || !bytes.Contains(r.History, binary.AppendUvarint(nil, revision+1)) {
					t.Errorf("%s: %s lacks its digest or its revision: %x", f.name, key, r.History)
				}
			}
			if len(dictionaries) < 2 {
				t.Errorf("%s: the scope has no dictionary of its own", f.name)
			}
		}
		for key := range readJournals(t, filepath.Join(dir, "us-west-1", "journal")).records {
			if strings.HasPrefix(key, scopePrefix) {
				t.Errorf("%s: the west has %s", f.name, key)
			}
		}
	}
}

// checkOnlyTailsHold fails if a segment has the key, which then survives without the tails.
func checkOnlyTailsHold(t *testing.T, dir, key string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(dir, "*", "journal", "*"))
	testutil.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testutil.NoError(t, err)
		if bytes.Contains(content, []byte(key)) && filepath.Base(path) != "journal.tail" {
			t.Errorf("%s has %s", path, key)
		}
	}
}
