package readrule

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A value that a session has seen expire stays gone.
//
// A read judges deadlines by its nodes' clocks and by its token's cut. It leaves out the token's Now,
// which follows versions and so may lead every clock. So a session that sees an expiry takes the
// deadline into its cut, and no slower node shows it the value.
//
// Before that, the read makes sure that its region has not extended the value in time. It cannot
// wait for other regions; see journal/bugs/writes/an-expiry-against-an-extension.md.

// toExtend is ample for an extension to reach two replicas, from when it found its value.
const toExtend = 10 * stamp.Millisecond

// SureOfExpiries returns a time to judge deadlines by, such that a view with this local time need never be raised.
func SureOfExpiries(local stamp.Time) stamp.Time { return max(local-toExtend, 0) }

// showEnd adds to the reply what follows from showing that the key which was last found has no value.
func (rd *Reading) showEnd(hash uint64, key []byte) {
	r, reply, home := &rd.key.Record, &rd.Reply, rd.st.Home
	ended := min(r.Expires, rd.Now)
	reply.Now = max(reply.Now, ended)
	// A fresh look at several keys only prepares a write or a snapshot. It could wait for one expiry after another.
	prepares := rd.req.Verb == wire.Peek || rd.View.Fresh && len(rd.req.Keys) > 1
	if ended == 0 || prepares || keyspace.Reserved(key) {
		return
	}
	expired := r.Flags&mvcc.Dead == 0 && ended == r.Expires
	if expired && rd.awaitsExtension(hash, key, ended) || rd.forDecider() || ended <= max(recovery.TokenCut(rd.req).Max(), reply.Past.Max()) {
		return
	}
	if settled := rd.keys.Settled()[home]; !expired || ended <= settled { // a value is freed only once the horizon has passed its deadline
		reply.Past.Raise(home, settled)
		return
	}
	if rd.owner.MayBeRefused(ended) {
		ended = rd.st.Watermark[home]
	}
	reply.Past.Raise(home, ended)
	rd.early = !rd.owner.MayGive(ended) || rd.early
}

// forDecider reports whether the read is a decider's own, which names no keys. That knows its
// results, and its answers cover the time at which they were decided.
func (rd *Reading) forDecider() bool { return len(rd.req.Keys) == 0 }

// awaitsExtension reports whether the read must be made again, since its view may
// hide an extension that this region made before the deadline.
func (rd *Reading) awaitsExtension(hash uint64, key []byte, deadline stamp.Time) bool {
	home, k, loggedBy := rd.st.Home, &rd.key, deadline
	if !mvcc.Decided(&k.Record) || !rd.forDecider() {
		loggedBy += toExtend
	}
	if loggedBy > rd.st.Watermark[home] {
		if loggedBy <= rd.st.Now { // to close a time that is still to come would put stamps ahead of the clocks
			rd.Need.Raise(home, loggedBy)
		}
		rd.early = true
		return true
	}
	if loggedBy <= rd.View.At[home] {
		return false
	}
	later, version := rd.View, k.Record.Version
	later.At[home] = loggedBy
	record, _ := rd.keys.Find(hash, key, &later)
	hidden := mvcc.Live(&record, rd.Now) || len(rd.keys.Marks(hash, key, &later, version)) > 0
	k.Entry = rd.keys.Show(hash, key, &rd.View, &k.Record, &rd.entry) // the last Find may have replaced what it pointed to
	if hidden && rd.req.Verb == wire.Snapshot {
		rd.raise = max(rd.raise, loggedBy)
	} else if hidden {
		rd.early = true // the floor is just behind the watermark
	}
	return hidden
}
