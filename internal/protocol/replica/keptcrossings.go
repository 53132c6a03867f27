package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// How open crossings get into checkpoints and copies; see mvcc/keptcrossings.go.

// putCrossings gives put about so many bytes of some keys' crossings, and returns the keys that are left.
func (s *holdings) putCrossings(keys []string, bytes int, put func(wire.Message)) (rest []string, left int) {
	for ; len(keys) > 0 && bytes > 0; keys = keys[1:] {
		bytes -= skipBytes
		for change := range s.crossings.Of([]byte(keys[0])) {
			put(&wire.Crossed{CrossingChange: *change})
			bytes -= wireBytes(change.Key, change.Value)
		}
	}
	return keys, bytes
}

// keepCrossings writes them all, for a restart that keeps the memory.
func (s *holdings) keepCrossings(w *wire.Writer) {
	for keys := s.crossings.Keys(); len(keys) > 0; {
		keys, _ = s.putCrossings(keys, 1, func(m wire.Message) { w.Put(s.shard, m) })
	}
}

// sendCrossing sends a copier the settled results of a key's crossing, and returns their size. It gets the others as entries.
func (s *copySource) sendCrossing(to topology.NodeID, key []byte) (bytes int) {
	horizon := &s.store.Horizon
	for change := range s.crossings.Of(key) {
		if change.From > horizon[change.Origin] || !horizon.Covers(&change.Deps) {
			continue
		}
		if change.From == 0 { // the copier's horizon may not cover it
			at := max(horizon[s.home], 1)
			change.Entry = &mvcc.Entry{From: at, Safe: at, Origin: s.home, Deps: *horizon, Key: key, Record: change.Record}
		}
		s.send(to, &wire.Crossed{CrossingChange: *change})
		bytes += wireBytes(key, change.Value)
	}
	return bytes
}

// scanWithCrossings is scanInto for a copy. It also sends the crossings of the step's records, as part of its bytes.
func (s *copySource) scanWithCrossings(to topology.NodeID, state *wire.State, cursor uint64, bytes int, since stamp.Time) {
	for sent := 0; ; cursor = state.Cursor {
		bytes -= 1 - s.scanInto(state, cursor, 1, since)
		for ; sent < len(state.Records); sent++ {
			bytes -= s.sendCrossing(to, state.Records[sent].Key)
		}
		if state.Cursor == 0 || bytes <= 0 {
			return
		}
	}
}
