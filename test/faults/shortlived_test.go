package faults

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// The other side's keys have all expired, but a copy still brings a tombstone for each.
func TestHealingAfterMoreKeysExpiredThanMemoryCouldList(t *testing.T) {
	needLong(t)
	const keys = memoryLimit / 48
	// Past so many, writes are refused for the disk's sake; see docs/operate/deploying.md#disk.
	const aMinute = (memoryLimit/2 + 25<<20 - memoryLimit*55/100/3) / (len("hold:999::999") + 40)
	r := start(t, 2, 3, limitFlag)
	east, west := r.flooder(r.node("us-east-1").Addr), r.flooder(r.node("us-west-1").Addr)
	spread := func(key string) span {
		east.set([]string{key}, "v")
		return r.eventually(key+" is visible", func() bool { return len(west.missing([]string{key})) == 0 })
	}
	east.set(names("fare", keysAtLimit*55/100), testutil.Noise("f", valueBytes))
	// A region that is cut off while it lags holds writers, so it must be heard to keep up.
	for _, key := range names("first", 10) {
		spread(key)
	}
	r.watchMemory(memoryLimit)
	r.fault("cut", "us-west")
	for made, began := 0, r.now(); made < keys; {
		pace, holds := time.After(30*time.Millisecond), names(r.unique("hold:")+":", 1000)
		for _, reply := range east.send(len(holds), func(i int) []string {
			return []string{"WP.SET", holds[i], "h", "new", "ID", rawresp.NewID(0), "PX", "500"}
		}, "OOM") {
			if reply.Kind != resp.Error {
				made++
			} else if made < aMinute || r.now()-began > 2*time.Minute {
				t.Fatalf("after %d keys, a write got %s", made, reply.Text)
			}
		}
		<-pace
	}
	r.fault("heal")
	t.Logf("a later write was visible after %v", spread("last").length())
	r.nothingSpilled(r.file.Nodes)
}
