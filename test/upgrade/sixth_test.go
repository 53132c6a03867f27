package upgrade

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// The part of the story that only the sixth release can be told.

// writeCrossings has holds overrule deletes that the west made before them, and that arrive after them.
func (s *story) writeCrossings(phase string) {
	prefix, first := phase+":crossed", len(s.expected)
	s.fault("cut", "us-east", "us-west")
	s.eachKey(prefix, func(key string) { del(s.west, key, "new") })
	time.Sleep(20 * time.Millisecond) // more than the regions' clocks differ
	s.eachKey(prefix, func(key string) {
		token, _ := s.east.onKey("WP.DO", key, "new", "SET ada NX EX "+century)
		s.expected = append(s.expected, expectation{Key: key, Value: []byte("$ada"), Token: token, Read: "GET"})
	})
	s.fault("heal")
	arrived := set(s.west, prefix+":healed", "1", "new")
	s.east.do("WP.GET", prefix+":healed", arrived)
	testutil.Eventually(s.t, "the holds have outlasted the deletes", func() bool {
		return !slices.ContainsFunc(s.expected[first:], func(want expectation) bool {
			return want.check(s.east, want.Token+"."+arrived) != nil || want.check(s.west, want.Token+"."+arrived) != nil
		})
	})
}

// The story depends on timing, so archives that are made again could lack what they are for.
func TestTheSixthReleasesJournalsHoldWhatItAdded(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stopped", "killed"} {
		dir := t.TempDir()
		if unzip(t, fixture{release: sixthRelease, name: name}.path(), dir); name == "killed" {
			checkOnlyTailsHold(t, dir, fmt.Sprint(lastPrefix, ":document:", keysPerKind-1))
		}
		found := readJournals(t, journalsIn(t, dir)...)
		for _, frame := range []string{"Crossed", "Dictionary", "Scopes", "Mixed", "State"} {
			if !found.frames[frame] {
				t.Errorf("%s has no %s that says anything", name, frame)
			}
		}
	}
}
