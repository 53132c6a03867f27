package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/spill"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// holdings is the data that a replica has, and how far it vouches for them. Every part may use it.
type holdings struct {
	seat

	store   *mvcc.Store
	arena   int // which of the Env's has the store
	spilled spill.Store
	gate    *recovery.Gate
	// crossings has what readers see in place of some of the store's records; see crossing.go.
	crossings mvcc.Crossings

	watermark stamp.Vector
	// closed is the promise that all the replica stores from now on gets a later stamp.
	closed stamp.Time
	gap    wire.Gap
	// frozen says that a freeze holds the horizon back; see freeze.go.
	frozen bool
	seams  [stamp.MaxRegions][]seam
	// floors are the floor at the last two steps. The horizon is the one before.
	floors [2]stamp.Vector
	// stable is a time up to which every region's writes have settled here.
	stable stamp.Time
	// purged is a time that every replica everywhere had made stable by some
	// earlier moment, with all that they had logged by then since stable too.
	purged stamp.Time

	// bar is the time before which the replica acknowledges no write; see bar.go.
	bar stamp.Time

	origins [stamp.MaxRegions]origin
}

// origin is what a replica holds of one region's logs.
type origin struct {
	epoch uint64
	logs  [topology.Replicas]log
	// room is the rest of their latest chunk, and has no length; see chunks.go.
	room []byte
	poll poll
	// refilled has a bit for each of the holes that this region's seal left, and that
	// has been copied.
	refilled uint8
	// forked says that the logs have two histories in this epoch.
	forked bool
	inboundStream
}

func (o *origin) held() (p wire.Positions) {
	for j := range o.logs {
		p[j] = o.logs[j].firm
	}
	return p
}

func (o *origin) logBytes() (bytes int64) {
	for j := range o.logs {
		bytes += o.logs[j].bytes
	}
	return bytes
}

// firstEpoch is that of a group that has never been refounded. It starts with
// no writes of its own, so other regions can follow its logs from zero.
const firstEpoch = 1

func (s *holdings) local() *origin { return &s.origins[s.home] }

func (s *holdings) own() *log { return &s.origins[s.home].logs[s.id.Replica] }

// Lag returns how far the replica is behind region r's writes.
func (s *holdings) Lag(r stamp.Region) stamp.Time { return s.env.Now - s.watermark[r] }

// Gate returns the replica's record of what its shard may lack.
func (s *holdings) Gate() *recovery.Gate { return s.gate }

// Settled returns a vector that covers all that has settled here.
func (s *holdings) Settled() stamp.Vector { return s.store.Horizon }

func (s *holdings) marks() (marks wire.Marks) {
	for r := range s.origins {
		o := &s.origins[r]
		marks[r] = wire.Mark{Epoch: o.epoch, Held: o.held(), Watermark: s.watermark[r], Loss: *s.gate.Loss(stamp.Region(r))}
	}
	return marks
}

// scanInto adds about so many bytes of settled records to state, but for plain
// values from before since. They alias the store, so state must be encoded before
// anything changes.
func (s *holdings) scanInto(state *wire.State, cursor uint64, bytes int, since stamp.Time) (left int) {
	for {
		cursor = s.store.ScanAll(cursor, func(key []byte, r mvcc.Record) {
			if r.Flags == 0 && r.Version.Time < since && mvcc.LastTouched(&r) < since {
				bytes -= skipBytes
				return
			}
			state.Records = append(state.Records, wire.KeyRecord{Key: key, Record: r})
			bytes -= wireBytes(key, r.Value)
		})
		if cursor == 0 || bytes <= 0 {
			state.Cursor = cursor
			return bytes
		}
	}
}

func (s *holdings) holdsData() bool { return !s.storesNothing() || s.local().epoch != 0 }

func (s *holdings) storesNothing() bool {
	keys, unsettled, _ := s.store.Sizes()
	return keys+unsettled == 0 && s.spilled.Empty()
}

// hasUnnamedEntries reports whether a log goes back to the first release.
func (s *holdings) hasUnnamedEntries() bool {
	for r := range s.origins {
		for j := range s.origins[r].logs {
			if l := &s.origins[r].logs[j]; l.firm > 0 && l.lineage.NameAt(1) == wire.Unnamed {
				return true
			}
		}
	}
	return false
}

// logged returns how far the replica holds the group's logs, committed or not.
func (s *holdings) logged() wire.Positions {
	held := s.local().held()
	held[s.id.Replica] = s.own().last
	return held
}

// Stranded reports whether the replica is inactive, or has no peer to close
// time with. It then speaks for no group.
func (s *holdings) Stranded() bool {
	return !s.current || s.watermark[s.home] < s.env.Now-staleAfter
}

// LocalFloor returns a time that the region's other shards have probably
// reached too. It is the local entry of the floor.
func (s *holdings) LocalFloor() stamp.Time {
	return s.env.Trail.Limit(max(s.watermark[s.home]-s.env.Tuning.Heartbeat, 0))
}

// Horizon returns how far the replica has settled region r's writes.
func (s *holdings) Horizon(r stamp.Region) stamp.Time { return s.store.Horizon[r] }

// floor returns how far a read looks when its token asks for less. It plays no
// part in safety: it keeps a session from picking up a dependency that other
// shards cannot cover yet.
func (s *holdings) floor() stamp.Vector {
	floor := s.env.Floor()
	floor[s.home] = s.LocalFloor()
	floor.Merge(&s.store.Horizon)
	s.env.Clamp(&floor)
	return floor
}

// needs returns what the watermark must cover before a token's cut can be read at.
func (s *holdings) needs(cut *stamp.Vector) stamp.Vector { return readrule.Needs(&s.gap, cut) }

// Arena returns which of the Env's arenas has the replica's store.
func (s *holdings) Arena() int { return s.arena }

// gapOrigins returns a bit for each region whose writes the gap leaves out.
func (s *holdings) gapOrigins() (origins uint8) {
	for r, low := range s.gap.Low {
		if low != 0 {
			origins |= 1 << r
		}
	}
	return origins
}

// holes returns a bit for each region that must be copied now that r is sealed, since
// writes of it were left out for replacements that are dropped. Those may be any
// region's, if r passed them on.
func (s *holdings) holes(r stamp.Region) uint8 {
	final := s.env.Final[r]
	if s.env.Sealed&(1<<r) == 0 || !s.gap.Open() || s.gap.High()[r] <= final {
		return 0
	}
	origins := s.gapOrigins() & s.liveRemotes() &^ s.env.Retired
	if low := s.gap.Low[r]; low != 0 && low < final {
		origins |= 1 << r
	}
	return origins &^ s.origins[r].refilled
}

func (s *holdings) endsInGap(r stamp.Region) bool { return s.holes(r) != 0 }

// holdsAll reports whether the replica has all that is left of region r's history.
func (s *holdings) holdsAll(r stamp.Region) bool {
	return s.ended(r, s.watermark[r]) && !s.endsInGap(r)
}

// keyless reports whether the shard has yet to be given a key, and so has nothing to lose.
func (s *holdings) keyless() bool { return s.env.Scopes.Founds(s.regions) && s.storesNothing() }

// SharedBytes returns about how much of HeapBytes is in both. Unsettled entries are mostly
// the logs' newest, but those of other regions are not once these are being spilled.
func (s *holdings) SharedBytes() int64 {
	if s.spilled.Empty() {
		logs, unsettled := s.HeapBytes()
		return min(logs, unsettled-s.store.DetachedBytes())
	}
	return min(s.local().logBytes(), s.store.UnsettledBytes(s.home))
}

// HeapBytes returns the memory that the replica's logs hold, and that its
// unsettled entries do. Most entries are in both.
func (s *holdings) HeapBytes() (logs, unsettled int64) {
	for r := range s.origins {
		logs += s.origins[r].logBytes()
	}
	_, _, unsettled = s.store.Sizes()
	return logs, unsettled
}

// forgetful reports whether some key may have had writes of which the replica has no record.
func (s *holdings) forgetful() bool { return s.store.Forgot || s.gate.LastLoss() != 0 }

// replaced reports whether others can do without an entry of a log.
func (s *holdings) replaced(logged mvcc.Raw) bool {
	logged.Decode(&s.env.decoded)
	return s.store.Replaced(&s.env.decoded)
}

// putsOff is Env.PutsOff, but false for a store with an archive, since all those share one file.
func (s *holdings) putsOff() bool { return s.env.PutsOff && s.store.ArchivedBytes() == 0 }

func (s *holdings) unsettled() int {
	_, n, _ := s.store.Sizes()
	return n
}

// purgeLine is the time below which no write can arrive any more, anywhere: a
// coordinator refuses one that is Grace older than what it has closed.
func (s *holdings) purgeLine() stamp.Time { return max(s.purged-s.env.Tuning.Grace, 0) }

// awaitsRetired reports whether more writes of a retired region may come.
func (s *holdings) awaitsRetired() bool {
	for r := range topology.RegionsIn(s.env.Retired) {
		if s.regions.Has(r) && !s.holdsAll(r) {
			return true
		}
	}
	return false
}
