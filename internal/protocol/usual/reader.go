package usual

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// LocalRead is a read of keys that the node holds. Most reads of a client that knows the map are such.
type LocalRead struct {
	// Manner may have Snapshot and ReadsThrough.
	Manner Manner
	Keys   [][]byte
	Spots  []Spot
	// MaxValue, unless zero, is the size of the largest value that may be answered with.
	MaxValue int
	// Token is the session's token, and after success its new token.
	Token *token.Token
	// Until is, after a Snapshot, the greatest token that its values would also have been right for.
	Until token.Token
	// Values are good until the stores change.
	Values []wire.Value
}

// Reader is one goroutine's room for LocalReads. The zero Reader is ready for Begin.
type Reader struct {
	looker
	summary  *Summary
	packer   *pack.Packer
	request  wire.Request
	expanded []byte
	// Keys counts those that have been read, and Hashes lists them if ListsHashes. The caller resets them.
	Keys        uint64
	Hashes      []uint64
	ListsHashes bool
}

// keptBytes is the largest buffer of expanded values that a Reader keeps.
const keptBytes = 64 << 10

// Begin begins a run of reads. The node must not change until that ends, with End.
func (r *Reader) Begin(summary *Summary, replicas Replicas, packer *pack.Packer) {
	r.summary, r.packer = summary, packer
	r.begin(summary.Env, replicas)
}

// End lets go of the node.
func (r *Reader) End() {
	r.summary, r.packer = nil, nil
	r.begin(nil, nil)
}

// Warm says that some keys are about to be read, so that their waits for memory can overlap.
func (r *Reader) Warm(spots []Spot) { r.warm(spots) }

// Read reports whether it answered l. If not, l.Token is spoilt, and the read should be submitted to the gateway.
func (r *Reader) Read(l *LocalRead) bool {
	s, t, req := r.summary, l.Token, &r.request
	if !s.Admits(t) {
		return false
	}
	req.Verb, req.Era, req.Restart, req.Visited, req.Read.Own = l.Manner.Verb(), t.Era, t.Restart, t.Visited, wire.Own{}
	req.Read.ReadsThrough = l.Manner&ReadsThrough != 0
	req.Read.OnlyRows = req.Read.ReadsThrough && wire.NamesGroup(l.Keys)
	var v view
	if req.Verb == wire.Snapshot {
		foldKeys(t, l.Keys)
		s.viewOfAll(t, &v)
		req.Read.TokenCut, l.Until = t.Cut, Until(t, &v.cut, v.now)
		for region := range l.Until.Cut {
			l.Until.Cut[region] = v.now
		}
	}
	if l.Values, r.expanded = l.Values[:0], r.expanded[:0]; cap(r.expanded) > keptBytes {
		r.expanded = nil
	}
	var past stamp.Vector
	var now stamp.Time
	for i, spot := range l.Spots {
		if req.Verb == wire.Read {
			req.Read.Own = s.viewOfKey(t, spot.Hash, &v)
		}
		req.Cut, req.Now, req.Keys, req.Hash = v.cut, v.now, l.Keys[i:i+1], spot.Hash
		m := r.look(spot.Shard, req)
		if m == nil || !simple(m) || l.MaxValue > 0 && m.Values[0].Size() > l.MaxValue || !Expand(r.packer, &r.expanded, m.Values) {
			return false
		}
		past.Merge(&m.Past)
		now, l.Values = max(now, m.Now), append(l.Values, m.Values[0])
		if req.Verb == wire.Snapshot {
			l.Until.Cut.Limit(&m.Until)
			EndBefore(&l.Until, m.Values[0].Expires)
		}
	}
	r.end(l, &past, now)
	return true
}

// Page returns one of the large collection that the last Read has found, if that was of one key.
func (r *Reader) Page(name keyspace.PageName) []byte { return r.reading.Page(name) }

func (r *Reader) end(l *LocalRead, past *stamp.Vector, now stamp.Time) {
	t := l.Token
	for i, spot := range l.Spots {
		t.FoldKey(spot.Hash)
		t.Values = t.Values || r.summary.Env.Mixed.Has(l.Keys[i])
		if r.ListsHashes {
			r.Hashes = append(r.Hashes, spot.Hash)
		}
	}
	t.Saw(past, now)
	r.Keys += uint64(len(l.Keys))
}
