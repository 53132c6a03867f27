package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func (r *rig) images(n node) []string {
	files, err := filepath.Glob(filepath.Join(n.Dir, "journal", "*.image"))
	r.must(err)
	return files
}

// Each node is rebuilt through a fault, so that in the end every disk has the old keys only in images.
// There is one region, so that no other can make up for a loss.
func TestRebuildsThatAreInterruptedLeaveWholeImages(t *testing.T) {
	t.Parallel()
	r := start(t, 1, 3)
	nodes, keys := r.file.Nodes, names("stored", 8000)
	value := strings.Repeat(`{"fare":"LHR-SFO","class":"economy"},`, 40) + testutil.Noise("fare", 2000) // it is compressed
	r.bulkSet(nodes[0], keys, value)
	l := r.startBookings(12*time.Second, anyMayAbort)
	for i, interrupt := range []func(copier, source string){
		func(copier, _ string) { r.fault("restart", copier) },
		func(_, source string) {
			r.fault("pause", source)
			time.Sleep(3 * time.Second)
			r.fault("resume", source)
		},
		func(copier, _ string) { r.fault("cut", copier); time.Sleep(3 * time.Second); r.fault("heal") },
		func(_, source string) { r.fault("restart", source) },
		func(copier, _ string) {
			r.fault("pause", copier)
			time.Sleep(3 * time.Second)
			r.fault("resume", copier)
		},
	} {
		copier, source := nodes[i%len(nodes)], nodes[(i+1)%len(nodes)]
		r.fault("wipe", copier.Name)
		r.eventually("an image begins", func() bool { return len(r.images(copier)) > 0 })
		interrupt(copier.Name, source.Name)
		r.ready(copier.Name, source.Name)
	}
	r.dev.Kill()
	damaged := r.images(nodes[2])
	damaged = damaged[:len(damaged)/2]
	for _, file := range damaged {
		r.must(os.Truncate(file, 20))
	}
	r.startAgain()
	// The start has deleted any that a broken copy left, and that the journal does not name.
	damaged = slices.DeleteFunc(damaged, func(file string) bool { return !slices.Contains(r.images(nodes[2]), file) })
	said := r.log(nodes[2].Name)
	if len(damaged) == 0 || slices.ContainsFunc(damaged, func(file string) bool { return !strings.Contains(said, filepath.Base(file)) }) {
		t.Errorf("no warning names each of the damaged images %v:\n%s", damaged, said)
	}
	r.shows(nodes, keys, value)
	l.finish()
}
