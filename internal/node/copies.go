package node

import (
	"bytes"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/experiment"
	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
	"github.com/waypoint-cache/waypoint/internal/wire"
)

const (
	copySlots    = 1 << 14
	maxCopyBytes = 4 << 10
)

// copies are other nodes' hot values. One may answer any token that its until
// covers, as the seat that lent it would have.
type copies struct {
	// kept has the hash of each slot's copy, and may be read without the lock.
	kept []atomic.Uint64
	// asked has the hash last forwarded. A key is hot if it is still there.
	asked    []uint64
	slots    []hotCopy
	loans    []loan
	ownReply wire.Reply
}

type hotCopy struct {
	key, value   []byte
	past, until  stamp.Vector
	now, expires stamp.Time
	// run, if it is still that of the shard's loan, extends until to its watermark.
	run uint64
}

// loan follows one seat's list of changes. Run rises at each break in it.
type loan struct {
	term, through, run uint64
	watermark          stamp.Vector
}

func (n *Node) makeCopies() {
	if experiment.Copies > 0 {
		n.kept, n.asked, n.slots = make([]atomic.Uint64, copySlots), make([]uint64, copySlots), make([]hotCopy, copySlots)
		n.loans = make([]loan, len(n.seatOf))
	}
}

// MayHaveCopy is safe for concurrent use.
func (n *Node) MayHaveCopy(hash uint64) bool {
	return n.kept != nil && n.kept[hash%copySlots].Load() == hash
}

// copyOf returns a copy that is right for req, and young enough for others'
// writes to show in time.
func (n *Node) copyOf(shard keyspace.Shard, hash uint64, key []byte, cut *stamp.Vector, now stamp.Time) *hotCopy {
	if !n.MayHaveCopy(hash) {
		return nil
	}
	c := &n.slots[hash%copySlots]
	if l := &n.loans[shard]; c.run != 0 && c.run == l.run {
		c.until.Merge(&l.watermark)
	}
	if c.until[n.home] < n.env.Now-stamp.Time(experiment.CopyAge) {
		n.kept[hash%copySlots].Store(0)
		return nil
	}
	if !c.until.Covers(cut) || c.expires != 0 && c.expires <= max(now, n.env.Now) || !bytes.Equal(c.key, key) {
		return nil
	}
	return c
}

// fromCopies returns the reply to a part, if every key of it has a copy.
func (n *Node) fromCopies(op *Op, p *part) *wire.Reply {
	req, m := &op.request, &n.ownReply
	*m = wire.Reply{ID: req.ID, Values: m.Values[:0], Until: op.until}
	for _, key := range req.Keys {
		c := n.copyOf(p.shard, keyspace.Hash(key), key, &op.Token.Cut, req.Now)
		if c == nil || req.Verb == wire.Snapshot && c.now > req.Now {
			return nil
		}
		m.Past.Merge(&c.past)
		m.Until.Limit(&c.until)
		m.Now = max(m.Now, c.now)
		m.Values = append(m.Values, wire.Value{Found: true, Bytes: c.value, Expires: c.expires})
	}
	n.env.Counters.CopyHits += uint64(len(req.Keys))
	return m
}

// borrow asks for a loan with a read that is about to be forwarded.
func (n *Node) borrow(shard keyspace.Shard, req *wire.Request) {
	req.Borrow, req.Term, req.Since = wire.Renew, n.loans[shard].term, n.loans[shard].through
	if experiment.Copies < 2 {
		req.Borrow = 0
	}
	for _, key := range req.Keys {
		hash := keyspace.Hash(key)
		if n.asked[hash%copySlots] == hash || n.MayHaveCopy(hash) {
			req.Borrow = wire.Keep
		}
		n.asked[hash%copySlots] = hash
	}
}

// keepCopies takes in a reply's loan.
func (n *Node) keepCopies(shard keyspace.Shard, keys [][]byte, m *wire.Reply) {
	l := &n.loans[shard]
	if m.Loan.Term != 0 {
		if m.Loan.Term != l.term || m.Loan.Since > l.through || m.Loan.Through < l.through {
			l.run, l.through = l.run+1, m.Loan.Through
		}
		for _, hash := range m.Loan.Changed[uint64(len(m.Loan.Changed))-min(m.Loan.Through-l.through, uint64(len(m.Loan.Changed))):] {
			if n.MayHaveCopy(hash) {
				n.slots[hash%copySlots].run = 0
			}
		}
		l.term, l.through, l.watermark = m.Loan.Term, m.Loan.Through, m.Loan.Watermark
	}
	for i := range min(len(keys), len(m.Values)) {
		v := &m.Values[i]
		if !m.Loan.Keep || !v.Found || len(v.Bytes) > maxCopyBytes {
			continue
		}
		hash := keyspace.Hash(keys[i])
		c := &n.slots[hash%copySlots]
		*c = hotCopy{
			key: append(c.key[:0], keys[i]...), value: append(c.value[:0], v.Bytes...),
			past: m.Past, until: m.Until, now: m.Now, expires: v.Expires,
		}
		if m.Loan.Term != 0 && m.Loan.Newest {
			c.run = l.run
		}
		n.kept[hash%copySlots].Store(hash)
	}
}
