package faults

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// The other side's keys have all expired, but a copy still brings a tombstone for each.
func TestHealingAfterMoreKeysExpiredThanMemoryCouldList(t *testing.T) {
	needLong(t)
	const keys = memoryLimit / 48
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
	for range keys / 1000 {
		pace := time.After(30 * time.Millisecond)
		east.set(names(r.unique("hold:")+":", 1000), "h", "PX", "500")
		<-pace
	}
	r.fault("heal")
	t.Logf("a later write was visible after %v", spread("last").length())
	r.nothingSpilled(r.file.Nodes)
}
