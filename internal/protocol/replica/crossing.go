package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A write and a result cross if each is made before the other has arrived. Every replica notes the
// results that overrule such a write, for its readers, and those of the home have their decider mend them.

const (
	// crossingsPerTick bounds the work of tending them. Each may take a read of the disk, in every shard.
	crossingsPerTick = 16
	// A crossing holds the home's stable time back. Once that has passed it, the home has mended it or let the write
	// stand, and others wait only for mendWithin. The home's own replicas try for keepMending, and mendEach more for each that they have.
	mendWithin, mendEach, keepMending = 100 * ms, ms / 2, 30 * stamp.Second
)

// noteCrossing comes before the store takes a record, whose entry may be nil.
func (s *decisions) noteCrossing(key []byte, r *mvcc.Record, e *mvcc.Entry) {
	if !s.crossings.Concern(r) || !s.started || keyspace.Reserved(key) || e == nil && s.loadsNoted() { // a replay has the notes themselves
		return
	}
	hash := keyspace.Hash(key)
	if mvcc.OfMessage(r) {
		s.recallResult(hash, key)
	}
	s.crossings.Note(s.store, hash, key, r, e, mvcc.Wait{Since: s.env.Now, Stable: s.settled})
	if mvcc.Decided(r) || mvcc.KindOf(r) == mvcc.TTLChange {
		s.noteRetiming(hash, key, r, e)
	}
}

// noteRetiming keeps a change of TTL, if a record and the key's highest are that and a result which has missed it.
func (s *decisions) noteRetiming(hash uint64, key []byte, r *mvcc.Record, e *mvcc.Entry) {
	top, topEntry := s.store.Find(hash, key, &mvcc.Everything)
	result, change := top, *r
	if mvcc.Decided(r) {
		result, change, e = *r, top, topEntry
	}
	t := mvcc.RetimingIn(&change)
	if !t.MissedBy(&result) {
		return
	}
	if t.Since = s.env.Now; e != nil {
		t.Past = e.Deps
		t.Past.Raise(e.Origin, e.Safe)
	}
	if s.crossings.NoteRetiming(key, t); s.phase == wire.Active && s.isHomeOf(key) {
		s.decider.CrossedByRetiming(key)
	}
}

// tendRetiming reports whether the key's home may still apply one. If it has not within Grace of having all writes, it never will.
func (s *decisions) tendRetiming(key []byte, t *mvcc.MissedRetiming) bool {
	top, _ := s.ruled().Find(keyspace.Hash(key), key, &mvcc.Everything)
	if !t.MissedBy(&top) || !mvcc.Live(&top, s.env.Now) || s.lastLoss() > t.Since || s.stable > t.Since+s.env.Tuning.Grace {
		return false
	}
	if s.decider.MayMend(key) {
		s.decider.Crossed(key)
	}
	return true
}

func (s *decisions) isHomeOf(key []byte) bool {
	return s.env.Scopes.HomeOf(key, s.env.Map).Region == s.home
}

// recallResult brings back the tombstone of a key, if that may be a result. The disk is searched by version, which does not tell.
func (s *decisions) recallResult(hash uint64, key []byte) {
	if s.Highest(decider.ProposalKeys[s.env.Scopes.HomeOf(key, s.env.Map).Region]).Version.Time != 0 {
		s.store.RecallAbsent(hash, key)
	}
}

// findCrossings is for a replica that has just started or become active. Its store may have results that it has not noted.
func (s *decisions) findCrossings() {
	for _, key := range decider.ProposalKeys {
		s.crossings.Cover(wire.ProposalHead(s.Highest(key).Value).Time)
	}
}

// lastLoss returns when any region's group of the shard last lost writes, or zero.
func (s *decisions) lastLoss() (at stamp.Time) {
	for r := range stamp.Region(stamp.MaxRegions) {
		at = max(at, s.LostIn(r))
	}
	return at
}

func (s *decisions) tick() {
	if s.crossings.Any() {
		s.crossings.Tend(s.store, crossingsPerTick, s.tendCrossing)
	}
	s.crossings.TendRetimings(crossingsPerTick, s.tendRetiming)
	s.decider.Tick()
}

// tendCrossing reports whether a key's may still be mended.
func (s *decisions) tendCrossing(result *mvcc.Entry, wait *mvcc.Wait, mended bool) bool {
	if s.lastLoss() > wait.Since { // the result may be gone
		return false
	}
	key := result.Key
	home := s.env.Scopes.HomeOf(key, s.env.Map).Region
	if wait.From == 0 || wait.Home != home { // a new home's stable time may have passed Since already
		wait.Home, wait.From, wait.Until = home, s.env.Now, 0
	}
	// Only the home's hold the stable time back, or two regions could wait for each other.
	if wait.Abroad = home != s.home; mended { // a view from before the mend needs it until the horizon has passed
		return true
	}
	had, heard, patience := s.settled, s.settled, mendWithin
	switch {
	case s.decider.MayMend(key) && result.Version.Time > s.HiddenBelow():
		patience = keepMending + stamp.Time(s.crossings.Len())*mendEach
		s.decider.Crossed(key)
	case home != s.home && s.env.Map.Live(home):
		had, heard = s.origins[home].far.Stable, s.watermark[home]
	}
	if wait.Until == 0 && had > wait.From {
		wait.Until = s.env.Now + patience
	}
	return wait.Until == 0 || heard < wait.Until
}

// ruled returns the store as readers see it.
func (s *holdings) ruled() readrule.Versions {
	if s.crossings.Any() {
		return mvcc.Ruled{Store: s.store, Crossings: &s.crossings}
	}
	return s.store
}
