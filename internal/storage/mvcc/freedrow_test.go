package mvcc

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAFreedFillTakesNoOtherRowFromItsTwinsChangeOfTTL(t *testing.T) {
	const own, changed = longAgo + 5*stamp.Second, longAgo + 9*stamp.Second
	join := tombstoneRules{}.Join
	old := stamped(0, longAgo+1, NewFill(Miss{Version: stamp.Version{Time: longAgo - 2}}, longAgo+1, []byte("480"), own, 0)).Original()
	// The second miss came after the first row had gone, so the two do not cancel each other.
	miss := Miss{Version: stamp.Version{Time: longAgo + 2}, Through: longAgo + 4}
	miss.Seen.Raise(0, longAgo+1)
	twin := stamped(3, longAgo+5, NewFill(miss, longAgo+5, []byte("399"), own, 0)).Original()
	change := stamped(0, longAgo+3, Retimed(&old, stamp.Version{Time: longAgo + 2}, changed)).Original()
	if r := join(change, twin); string(r.Value) != "399" || r.Expires != changed {
		t.Fatalf("a live twin has %q until %d", r.Value, r.Expires)
	}
	freed := Tombstone(&twin, own)
	for _, r := range []Record{join(change, freed), join(freed, change)} {
		if r.Flags&Dead == 0 {
			t.Errorf("a freed twin has %q", r.Value)
		}
	}
}
