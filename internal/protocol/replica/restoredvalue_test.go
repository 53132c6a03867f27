package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestARestoredValueBeatsAFillThatMissedItHoweverFarThatReplicaHasPurged(t *testing.T) {
	for _, lead := range []stamp.Time{-stamp.Second, 0, stamp.Second} {
		importing, _ := activeReplica()
		loading, _ := activeReplica()
		importing.watermark, importing.purged = stamp.Vector{start + ms, start + ms}, start-2*stamp.Second
		loading.watermark, loading.purged = importing.watermark, importing.purged+lead

		value := remoteEntry(start, 0, 0)
		value.Record = mvcc.Restored(new(mvcc.NewFill(*loadFare(importing, 0).Miss, start-stamp.Second, []byte("on"), 0, 0)))
		fill := answerMiss(t, loading, []byte("row"))
		for _, got := range []mvcc.Record{settledFrom(value, fill), settledFrom(fill, value)} {
			if string(got.Value) != "on" {
				t.Errorf("with a lead of %d, the key has %+v", lead, got)
			}
		}
	}
}
