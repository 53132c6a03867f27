package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func TestAnExpiryOfAnAbsentKeyLeavesWhatChangedMeanwhile(t *testing.T) {
	const old, had, made, deadline = start - 9*stamp.Second, start - 3*stamp.Second, start - 2*stamp.Second, start + 60*stamp.Second
	value := func(written, expires stamp.Time) mvcc.Record {
		return mvcc.Record{Version: stamp.Version{Time: written}, Value: []byte("455"), Expires: expires}
	}
	for name, record := range map[string]mvcc.Record{
		"written meanwhile": value(made-10*ms, 0),
		"written after it":  value(made+ms, 0),
		"retimed meanwhile": mvcc.Retimed(new(value(old, deadline)), stamp.Version{Time: made - 10*ms}, 0),
	} {
		for first := range 2 {
			entries := []*mvcc.Entry{remoteEntry(start-1, 0, 0), touchEntry(start, made, had, deadline)}
			entries[0].Record = record
			if got := settledFrom(entries[first], entries[1-first]); !mvcc.Live(&got, start) || got.Expires != 0 {
				t.Errorf("a value that was %s is %+v", name, got)
			}
		}
	}
}
