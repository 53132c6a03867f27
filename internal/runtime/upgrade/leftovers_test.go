package upgrade

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/boot"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
)

const manifestName, segmentName = "journal.manifest", "journal-00000001.log"

func edit(t *testing.T, path string, change func([]byte) []byte) {
	testutil.NoError(t, os.WriteFile(path, change(testutil.Must(os.ReadFile(path))), 0o600))
}

// oldJournal returns a directory of format 1 with these batches, as a kill leaves it, but with no witness.
func oldJournal(t *testing.T, batches ...[]byte) string {
	open, dir := t.TempDir(), t.TempDir()
	journal, _, err := wal.Open(open, wal.Replayer{})
	testutil.NoError(t, err)
	testutil.NoError(t, journal.SetAlwaysSynced(false))
	manifest := testutil.Must(os.ReadFile(filepath.Join(open, manifestName)))
	for _, batch := range batches {
		testutil.NoError(t, journal.Append(batch))
	}
	testutil.NoError(t, journal.Close())
	for name, b := range map[string][]byte{manifestName: manifest, segmentName: testutil.Must(os.ReadFile(filepath.Join(open, segmentName)))} {
		end := 16 + binary.LittleEndian.Uint32(b[12:])
		b[8] = 1
		binary.LittleEndian.PutUint64(b[end:], xxhash.Sum64(b[:end]))
		testutil.NoError(t, os.WriteFile(filepath.Join(dir, name), b, 0o600))
	}
	return dir
}

// killedRelease leaves, in shared memory, a witness and a ring with the segment's last bytes. The ring has wrapped.
func killedRelease(t *testing.T, inBoot uint64) (dir, shared string) {
	const inRing = 1_200_000
	batch := bytes.Repeat([]byte{4, 0, 0, 0, 0, 0, 0}, 500_000/frameHeadBytes)
	dir, shared = oldJournal(t, batch, batch, batch, batch, batch), t.TempDir()
	id := binary.LittleEndian.Uint64(testutil.Must(os.ReadFile(filepath.Join(dir, manifestName)))[16:])
	save := func(name string, data []byte, words ...uint64) {
		content := append(append(testutil.Must(binary.Append(nil, binary.NativeEndian, words)), data...), dir...)
		testutil.NoError(t, os.MkdirAll(filepath.Join(shared, "rings"), 0o700))
		testutil.NoError(t, os.WriteFile(filepath.Join(shared, fmt.Sprintf(name, id)), content, 0o600))
	}
	edit(t, filepath.Join(dir, segmentName), func(segment []byte) []byte {
		head, data := uint64(len(segment)), make([]byte, ringBytes)
		for at := head - inRing; at < head; at++ {
			data[at%ringBytes] = segment[at]
		}
		save("id-%016x", nil, binary.LittleEndian.Uint64(segment[head-8:]), 0, inBoot, id, 0)
		save("rings/id-%016x-123", data, head-inRing, head, inBoot, id, 1, 0)
		return segment[:head-inRing]
	})
	return dir, shared
}

func expectUpgrade(t *testing.T, dir, shared string, whole bool, batches int) {
	t.Helper()
	testutil.NoError(t, convert(dir, shared, new(topology.Map), slog.New(slog.DiscardHandler)))
	journal, found, err := wal.Open(dir, wal.Replayer{Replay: func([]byte) error { batches--; return nil }})
	testutil.NoError(t, err)
	testutil.NoError(t, journal.Close())
	if found.Whole != whole || batches != 0 {
		t.Errorf("%+v, and %d batches too few", found, batches)
	}
}

func TestAKilledNodeOfTheFirstReleaseOpensWhole(t *testing.T) {
	dir, shared := killedRelease(t, testutil.Must(boot.ID()))
	expectUpgrade(t, dir, shared, true, 5)
	for _, pattern := range []string{"id-*", "rings/*"} {
		if left := testutil.Must(filepath.Glob(filepath.Join(shared, pattern))); len(left) != 0 {
			t.Errorf("%s is left in shared memory", left)
		}
	}
	expectUpgrade(t, dir, shared, true, 5)
}

func TestACopyLeavesTheReleasesRingToItsOriginal(t *testing.T) {
	dir, shared := killedRelease(t, testutil.Must(boot.ID()))
	copied := t.TempDir()
	testutil.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	expectUpgrade(t, copied, shared, true, 5)
	expectUpgrade(t, dir, shared, true, 5)
}

func TestRingsOfTheReleaseThatCannotBeUsed(t *testing.T) {
	now := testutil.Must(boot.ID())
	t.Run("lost", func(t *testing.T) {
		dir, shared := killedRelease(t, now)
		testutil.NoError(t, os.RemoveAll(filepath.Join(shared, "rings")))
		expectUpgrade(t, dir, shared, false, 2)
	})
	t.Run("of another boot", func(t *testing.T) {
		dir, shared := killedRelease(t, now+1)
		expectUpgrade(t, dir, shared, false, 2)
	})
	t.Run("after a short end", func(t *testing.T) {
		dir, shared := killedRelease(t, now)
		edit(t, filepath.Join(dir, segmentName), func(b []byte) []byte { return b[:len(b)-1] })
		expectUpgrade(t, dir, shared, false, 2)
	})
}

func TestAJournalThatMayHaveLostPowerCountsAsACopy(t *testing.T) {
	for _, abandoned := range []bool{false, true} {
		if said, err := (&leftovers{shared: t.TempDir()}).Recall(wal.Former{Abandoned: abandoned}); err != nil || said != (wal.Hearsay{Copied: abandoned}) {
			t.Errorf("%+v, %v", said, err)
		}
	}
}
