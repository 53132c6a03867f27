package replica

import (
	"math"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/versions"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

func TestACopyLeavesOutOnlyOldPlainValues(t *testing.T) {
	const since = start - stamp.Second
	source, _ := activeSeat()
	for key, r := range map[string]versions.Record{
		"old":     {Version: stamp.Version{Time: since - 1}},
		"new":     {Version: stamp.Version{Time: since}},
		"filled":  {Version: stamp.Version{Time: 1}, Flags: versions.Filled},
		"deleted": {Version: stamp.Version{Time: 1}, Flags: versions.Dead},
	} {
		source.store.Put([]byte(key), r)
	}
	var state wire.State
	source.scanInto(&state, 0, math.MaxInt, since)
	var keys []string
	for _, r := range state.Records {
		keys = append(keys, string(r.Key))
	}
	if slices.Sort(keys); !slices.Equal(keys, []string{"deleted", "filled", "new"}) {
		t.Errorf("copied %q", keys)
	}
}
