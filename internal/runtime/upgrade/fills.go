package upgrade

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// The first release's records have no history. This file gives them what fills are judged by.

// withdraw turns a delete that cancelled a fill into a dead fill, which is likewise no rival to other fills.
func withdraw(r *mvcc.Record) {
	r.Flags = mvcc.Dead | mvcc.Filled
	mvcc.SetMiss(r, mvcc.Miss{Version: r.Version})
}

func isOldFill(r *mvcc.Record) bool { return r.Flags&mvcc.Filled != 0 && len(r.History) == 0 }

// giveMiss gives a fill its miss, whose version it lay above by a step that came from its value.
func giveMiss(r *mvcc.Record, seen *stamp.Vector) {
	step := 1 + 2*((xxhash.Sum64(r.Value)+uint64(r.Expires))%(1<<24))
	miss := mvcc.Miss{Version: r.Version.Minus(step)}
	for log := range stamp.Log(stamp.MaxLogs) {
		miss.Seen.Raise(log, seen[log/stamp.LogsPerRegion])
	}
	mvcc.SetMiss(r, miss)
}

// giveHistories is for a step of a copy or a checkpoint.
func giveHistories(m *wire.State) {
	for _, e := range m.Entries {
		giveCoordinator(e)
	}
	for i := range m.Records {
		giveSettledHistory(&m.Records[i].Record, &m.Horizon)
	}
}

// giveSettledHistory takes a fill to have seen all that had settled with it. A write
// that some region may not have heard of is a rival to that region's fills, so it
// gets a dot in each region that can have made it.
func giveSettledHistory(r *mvcc.Record, horizon *stamp.Vector) {
	if isOldFill(r) {
		giveMiss(r, horizon)
	}
	unheard := func(t stamp.Time) bool { return t != 0 && t < r.Version.Time }
	if len(r.History) > 0 || !slices.ContainsFunc(horizon[:], unheard) {
		return
	}
	var dots stamp.Dots
	for region, t := range horizon {
		if t >= r.Version.Time {
			dots.Raise(stamp.LogOf(stamp.Region(region), 0), r.Version.Time)
		}
	}
	mvcc.SetDots(r, dots)
}

// giveCoordinator is for a checkpoint's entry. An old fill's miss covers all of a region's logs alike,
// so any will do. An entry that was made from a settled record has none, and depends on its own stamp.
func giveCoordinator(e *mvcc.Entry) {
	if e.Coordinator == 0 && e.Deps[e.Origin] < e.From {
		e.Coordinator = 1
	}
}
