package mvcc

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// Release 6069996 wrote these histories. Times are in seconds after longAgo.
const (
	// A touch that was made at 9, by a replica that had had all before 5.
	releasedTouch = "50000000003c241e40000000000000000000000000000000007280829bc3070080f9a0c207ffa3e803"
	// The same, if it had also evicted a version of 6.
	releasedNamingTouch = releasedTouch + "758057f63b000000e0"
	// An imported row of revision 3, with two touches and its own deadlines.
	releasedBulkFill = "f28092f40180a38b98080400ff91f401f2ff887a090100ff887af480ffe3bd016f0f78540965a8640253578f81884c04" +
		"c8ffecefbb01c9ff91f401ca80a5a8bff3d106f180f2ba5d"
)

func TestAReleasedTouchEndsWhatItsReplicaHadEvicted(t *testing.T) {
	const s = stamp.Second
	for name, c := range map[string]struct {
		touch           string
		version, logged stamp.Time
		stays           bool
	}{
		"from before it":        {releasedTouch, 4 * s, 4 * s, false},
		"from behind a cut":     {releasedTouch, 6 * s, 6 * s, true},
		"later, with an old ID": {releasedTouch, 4 * s, 11 * s, true},
		"that it names":         {releasedNamingTouch, 6 * s, 6 * s, false},
		"that it does not name": {releasedNamingTouch, 7 * s, 7 * s, true},
	} {
		for seed := range uint64(50) {
			store, _ := inAnyOrder(rand.New(rand.NewPCG(seed, 0)), slab.NewOnHeap(), []*Entry{
				stamped(0, longAgo+c.logged, Record{Version: stamp.Version{Time: longAgo + c.version, Rand: 7}, Value: []byte("455")}),
				stamped(4, longAgo+9*s, Record{Flags: Dead, History: testutil.Must(hex.DecodeString(c.touch))}),
			})
			store.Settle(math.MaxInt)
			if got, _ := store.Find(keyspace.Hash(fare), fare, &Everything); Live(&got, 0) != c.stays {
				t.Fatalf("in order %d, a value %s is %+v", seed, name, got)
			}
		}
	}
}

func TestAReleasedBulkFillKeepsItsMissAndRevision(t *testing.T) {
	fill := Record{Version: stamp.Version{Time: longAgo, Rand: 0xd479bf50940}, Flags: Filled, History: testutil.Must(hex.DecodeString(releasedBulkFill))}
	want := Miss{Version: stamp.Version{Time: longAgo}, Through: longAgo + 3*stamp.Second, Floor: longAgo + stamp.Second}
	s := New(slab.NewOnHeap())
	s.Put(fare, fill)
	if got, _ := s.Find(keyspace.Hash(fare), fare, &Everything); got.Flags != Filled || MissOf(&got) != want || !FilledBelow(&got, 5) || FilledBelow(&got, 4) {
		t.Errorf("it has become %+v, of the miss %+v", got, MissOf(&got))
	}
}
