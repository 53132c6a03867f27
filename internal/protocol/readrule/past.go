package readrule

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// What a session comes to depend on by reading.

// dependOnKey adds the key that has just been found to the reply's past.
func (rd *Reading) dependOnKey(hash uint64, key []byte) {
	record, reply := &rd.key.Record, &rd.Reply
	if rd.key.Entry != nil {
		rd.showEntry(rd.key.Entry)
	} else if mayLoseToItsPast(record) && !rd.holds(rd.keys.Settled()) {
		rd.early = rd.awaits(new(rd.keys.SettledPast(hash, record))) || rd.early
	}
	if record.Flags == mvcc.Dead|mvcc.Filled { // a fill's rival may have settled, or may be an entry
		reply.Past.Merge(rd.keys.Settled())
		if rival := rd.keys.Rival(hash, key, record, &rd.View); rival != nil {
			rd.showEntry(rival)
		}
	} else if rd.key.Entry == nil {
		rd.dependOnSettled(hash, key, record)
	}
	if record.Flags != 0 {
		if changer := rd.keys.Changer(hash, key, record, &rd.View); changer != nil {
			rd.showEntry(changer)
		}
	}
	if record.Version == (stamp.Version{}) {
		reply.Now = max(reply.Now, rd.keys.ArchivedUpTo())
	}
	reply.Now = max(reply.Now, mvcc.Reached(record))
}

// dependOnSettled adds a key's settled record, or its absence, to the reply's past. A read leaves
// alone a token that covers the key's last change. Any other takes on the horizon, and so does
// a request whose reply a fill or a write will be judged by.
func (rd *Reading) dependOnSettled(hash uint64, key []byte, record *mvcc.Record) {
	req := rd.req
	reads := (req.Verb == wire.Read || req.Verb == wire.Snapshot) && req.Read.Load == nil && !req.Read.Versions && !req.Read.Outlines
	if _, marked := mvcc.FirstMark(record); reads && !marked && !keyspace.Reserved(key) {
		if least := rd.keys.SettledPast(hash, record); recovery.TokenCut(req).Covers(&least) {
			rd.Reply.Past.Merge(&least)
			return
		}
	}
	rd.Reply.Past.Merge(rd.keys.Settled())
}

// showEntry notes what follows from showing e.
func (rd *Reading) showEntry(e *mvcc.Entry) {
	if mayLoseToItsPast(&e.Record) && rd.awaits(&e.Deps) || rd.onlyGuessCovers(e) {
		rd.early = true
		return
	}
	rd.expose(e)
	rd.early = !rd.dependOn(e) || rd.early
}

// mayLoseToItsPast reports whether a write that r depends on may beat it. The floor can be ahead of
// one replica, which may then show a write and lack its past. That is harmless for a plain value,
// which beats its past. But a message's delete or hint, and a fill, are logged even if they lose.
func mayLoseToItsPast(r *mvcc.Record) bool {
	return r.Flags != 0 && r.Version != (stamp.Version{}) || mvcc.IsHint(r)
}

// holds reports whether the view shows every write in past, or a higher version of its key.
func (rd *Reading) holds(past *stamp.Vector) bool {
	st := rd.st
	if st.Gap.Entered(past) {
		if end := st.Gap.EndFor(past); !rd.View.At.Covers(&end) || !st.Watermark.Covers(&end) {
			return false
		}
	}
	return st.Watermark.Covers(past)
}

// awaits adds past to what the read needs, unless the replica holds it.
func (rd *Reading) awaits(past *stamp.Vector) bool {
	if rd.holds(past) {
		return false
	}
	rd.Need.Merge(past)
	return true
}

// onlyGuessCovers reports whether a far snapshot would take on a time of its own region that no floor here
// has passed, so that passClaims cannot lift it. A write of this region has waited for that floor at the
// replica which logged it, so this one's is not far behind.
func (rd *Reading) onlyGuessCovers(e *mvcc.Entry) bool {
	for r := range topology.RegionsIn(rd.View.Guessed &^ (1 << rd.st.Home)) {
		if e.Origin == rd.st.Home && e.Deps[r] > max(rd.req.Read.TokenCut[r], rd.st.Floor[r]) {
			return true
		}
	}
	return false
}

// expose notes that the reply shows e. The session's own write has been
// acknowledged. One from beyond the logs' ends came with a copy, and so is on all three
// replicas, which does not hold for an own entry that a copy has brought back.
func (rd *Reading) expose(e *mvcc.Entry) {
	st, req := rd.st, rd.req
	if e.Origin != st.Home || e.Coordinator == 0 {
		return
	}
	// Only the cut of a Read is still the stamp of that write.
	own := req.Verb == wire.Read && req.Read.Own.Log == e.Coordinator && e.From == req.Cut[st.Home] && e.From > req.Read.Own.Before
	if own && (!st.SyncsAlways || e.Safe == e.From) || rd.owner.CameByCopy(e) {
		return
	}
	rd.Shown[e.Coordinator-1] = max(rd.Shown[e.Coordinator-1], e.Seq)
}

// dependOn adds an entry that a read shows to the reply's past, and reports
// whether it is committed.
//
// An entry that was stored late can have From inside the view and Safe beyond
// it. Taking on that Safe would leave the session waiting at other shards for as
// long as its origin is cut off, so the same version is committed again here.
func (rd *Reading) dependOn(e *mvcc.Entry) (committed bool) {
	if e.Origin != rd.st.Home && e.Safe > rd.View.At[e.Origin] {
		if e = rd.owner.StandIn(e); e == nil {
			return false
		}
		rd.expose(e)
	}
	rd.Reply.Past.Merge(&e.Deps)
	rd.Reply.Past.Raise(e.Origin, e.Safe)
	rd.passClaims(e)
	return e.Safe != 0
}

// passClaims raises the times that a write has for other regions than its own to ones
// that those have really served at. Its writer may have claimed one in an outage, which
// that region refuses. For this region the view may be a mere guess, but the outages are known.
func (rd *Reading) passClaims(e *mvcc.Entry) {
	for r, dep := range &e.Deps {
		switch r := stamp.Region(r); {
		case dep == 0 || r == e.Origin:
		case r != rd.st.Home:
			rd.Reply.Past.Raise(r, rd.st.servedFrom(r, dep, &rd.View))
		case rd.owner.MayBeRefused(dep):
			rd.Reply.Past.Raise(r, rd.st.Watermark[r])
		}
	}
}

// servedFrom returns a time from t on at which another region served. Every floor has one,
// and the earliest that will do leaves the session least to wait for elsewhere.
func (st *Standing) servedFrom(r stamp.Region, t stamp.Time, view *mvcc.View) stamp.Time {
	served, latest := st.Horizon[r], view.At[r]
	if st.Regions != topology.Everywhere {
		served, latest = st.NodeHorizon[r], st.NodeFloor[r]
		// They stay within the view if they can, or the parts of a snapshot that a client joins would seldom agree.
		if view.Guessed&(1<<r) == 0 {
			served, latest = min(served, view.At[r]), min(latest, view.At[r])
		}
	}
	for _, later := range [...]stamp.Time{st.Floors[1][r], st.Floors[0][r], latest} {
		if served < t {
			served = min(later, latest)
		}
	}
	return served
}
