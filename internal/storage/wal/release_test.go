package wal

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// killAsTheRelease leaves what the first release would: no witness in the directory,
// and in shared memory a witness and a ring with the segment's last bytes.
func (r *rig) killAsTheRelease(inRing uint64) {
	r.kill()
	home, name := []byte(r.journal), fmt.Sprintf("id-%016x", r.id)
	words := func(values ...uint64) (b []byte) {
		for _, v := range values {
			b = binary.NativeEndian.AppendUint64(b, v)
		}
		return b
	}
	r.must(os.Remove(r.path(witnessName)))
	r.must(os.MkdirAll(filepath.Join(r.releaseDir, "rings"), dirMode))
	r.must(os.WriteFile(filepath.Join(r.releaseDir, name), append(words(r.end.Chain, 0, r.boot, r.id, 0), home...), fileMode))
	r.edit(segmentName(1), func(segment []byte) []byte {
		head := uint64(len(segment))
		data := make([]byte, 2<<20)
		for at := head - inRing; at < head; at++ {
			data[at%uint64(len(data))] = segment[at]
		}
		ring := append(append(words(head-inRing, head, r.boot, r.id, 1, 0), data...), home...)
		r.must(os.WriteFile(filepath.Join(r.releaseDir, "rings", name+"-123"), ring, fileMode))
		return segment[:head-inRing]
	})
}

func killedRelease(t *testing.T) *rig {
	r := newRig(t)
	for i := range 5 { // the ring has wrapped
		r.addBatch(strings.Repeat(fmt.Sprint(i), 500_000))
	}
	r.killAsTheRelease(1_200_000)
	return r
}

func TestAKilledNodeOfTheFirstReleaseOpensWhole(t *testing.T) {
	r := killedRelease(t)
	r.expect(whole, 5)
	if left := r.read(r.releaseDir); len(left) != 0 {
		t.Errorf("%d files are left in shared memory", len(left))
	}
	r.expect(whole, 5)
}

func TestACopyLeavesTheReleasesRingToItsOriginal(t *testing.T) {
	r := killedRelease(t)
	original := r.journal
	r.journal += "-copy"
	r.restore(r.journal, r.read(original))
	r.expect(whole, 5)
	r.journal = original
	r.expect(whole, 5)
}

func TestRingsOfTheReleaseThatCannotBeUsed(t *testing.T) {
	for name, harm := range map[string]func(*rig){
		"lost":              func(r *rig) { r.must(os.RemoveAll(filepath.Join(r.releaseDir, "rings"))) },
		"of another boot":   func(r *rig) { r.boot++ },
		"after a short end": func(r *rig) { r.edit(segmentName(1), func(b []byte) []byte { return b[:len(b)-1] }) },
	} {
		t.Run(name, func(t *testing.T) {
			r := killedRelease(t)
			harm(r)
			if got := r.reopen(); got.Whole || len(r.batches) != 2 {
				t.Errorf("%+v with %d batches", got, len(r.batches))
			}
		})
	}
}
