package gateway

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// How a read that meets marks learns whether their atomic writes have committed. It
// becomes a snapshot of its keys and of all those commit records, at one view.

// lookups is that part of a read's progress.
type lookups struct {
	// marks are those that round marksOf met. Their keys are indexes into the Op's.
	marks   []wire.KeyMark
	marksOf uint32
	// commits has the records that the round asks for. Their keys follow the Op's
	// own in progress.keys, in the same order.
	commits []commitLookup
	// wanted has, for each of their shards, the keys whose changes it is to return, in order.
	wanted map[keyspace.Shard][][]byte
	// picked says that the request has the view for the next snapshot.
	picked bool
	// unapplied has the change that a write found only in a commit record.
	unapplied *atomicWrite
}

type commitLookup struct {
	key []byte
	wire.Value
}

// heedsMarks reports whether the Op's reads must know what their keys hold.
func (op *Op) heedsMarks() bool { return op.is(reads) || op.readsToo }

func (l *look) absorbMarks(p *part, m *wire.Reply) {
	for _, mark := range m.Marks {
		if l.heedsMarks() && mark.Key < p.end-p.first && !mark.Version.Less(l.request.Read.Against) {
			mark.Key = int(uint16(l.order[p.first+mark.Key]))
			l.marks = append(l.marks, mark)
		}
	}
}

// holdDecidingShards adds a part with no keys for each shard that has the commit record of
// one of these marks, and no part yet. The records are asked for only once the far parts have
// answered. By then a shard that had not heard of the snapshot would have settled past its view.
func (g *Gateway) holdDecidingShards(op *Op, marks []wire.KeyMark) {
	for _, m := range marks {
		shard := g.decidingShard(m.Mark)
		if g.env.Map.SetOf(shard).Has(g.home) && !slices.ContainsFunc(op.parts, func(p part) bool { return p.shard == shard }) {
			op.parts = append(op.parts, part{shard: shard})
			op.open++
			g.ready = append(g.ready, op.partID(len(op.parts)-1))
		}
	}
}

func (l *look) absorbCommits(p *part, m *wire.Reply) {
	for i := range min(len(m.Values), p.end-p.first) {
		found := &l.commits[p.first-len(l.Keys)+i]
		found.Value = m.Values[i]
		found.Bytes = l.keep(found.Bytes)
	}
}

func (l *look) commitOf(mark mvcc.Mark) *commitLookup {
	i, asked := slices.BinarySearchFunc(l.commits, mark.CommitKey(), func(c commitLookup, key []byte) int { return bytes.Compare(c.key, key) })
	if !asked {
		return nil
	}
	return &l.commits[i]
}

// askedFor reports whether the round has asked for a marked key's change.
func (g *Gateway) askedFor(l *look, m wire.KeyMark) bool {
	_, wanted := slices.BinarySearchFunc(l.wanted[g.decidingShard(m.Mark)], l.Keys[m.Key], bytes.Compare)
	return wanted && l.commitOf(m.Mark) != nil
}

// wantMarkedKeys has the records' replicas return the changes of the keys that were marked.
func (g *Gateway) wantMarkedKeys(l *look) {
	l.wanted = map[keyspace.Shard][][]byte{}
	for _, m := range l.marks {
		shard := g.decidingShard(m.Mark)
		l.wanted[shard] = append(l.wanted[shard], l.Keys[m.Key])
	}
	for shard, keys := range l.wanted {
		slices.SortFunc(keys, bytes.Compare)
		l.wanted[shard] = slices.CompactFunc(keys, bytes.Equal)
	}
}

// askForCommits makes the next round ask for the records of the marks that were met.
func (g *Gateway) askForCommits(l *look) {
	l.forgetCommits()
	l.parts = slices.DeleteFunc(l.parts, func(p part) bool { return p.end == 0 }) // see holdDecidingShards
	for _, m := range l.marks {
		l.commits = append(l.commits, commitLookup{key: m.CommitKey()})
	}
	slices.SortFunc(l.commits, func(a, b commitLookup) int { return bytes.Compare(a.key, b.key) })
	l.commits = slices.CompactFunc(l.commits, func(a, b commitLookup) bool { return bytes.Equal(a.key, b.key) })
	for i, c := range l.commits {
		mark, _ := mvcc.MarkOfCommit(c.key)
		if shard := g.decidingShard(mark); i == 0 || shard != l.parts[len(l.parts)-1].shard {
			l.parts = append(l.parts, part{shard: shard, first: len(l.keys), forCommits: true})
		}
		l.keys = append(l.keys, c.key)
		l.parts[len(l.parts)-1].end = len(l.keys)
	}
}

// decidingShard returns the shard of a mark's commit record. A damaged mark may name one
// that does not exist. Its record is then looked for in vain, and the mark is dropped.
func (g *Gateway) decidingShard(mark mvcc.Mark) keyspace.Shard {
	if g.Exists(mark.Shard) {
		return mark.Shard
	}
	return keyspace.Shard(int(mark.Shard) % g.env.Map.Shards)
}

func (l *look) forgetCommits() {
	if len(l.commits) > 0 {
		l.parts = slices.DeleteFunc(l.parts, func(p part) bool { return p.forCommits })
		l.keys, l.commits = l.keys[:len(l.Keys)], nil
	}
}

// resolveMarks ends a round of reading. It reports whether the Op's Results are
// complete, and otherwise has started another round.
func (g *Gateway) resolveMarks(l *look) bool {
	if len(l.marks) == 0 {
		return true
	}
	verb, asked := l.request.Verb, len(l.commits) > 0
	if verb == wire.Snapshot && !slices.ContainsFunc(l.marks, func(m wire.KeyMark) bool { return !g.askedFor(l, m) }) {
		l.overlay(g)
		return true
	}
	g.askForCommits(l)
	g.wantMarkedKeys(l)
	if l.is(writes) {
		// Its time allowed for one round of reading. A busy key must not renew that for ever.
		l.deadline = max(l.deadline, min(g.env.Mono, l.since+readLimit)+g.writeWait(l.Op))
	}
	switch {
	case verb == wire.Snapshot:
		// A later view could have other marks again, without end on a busy key.
		g.startRound(l.Op, wire.Snapshot)
	case verb == wire.Read:
		g.startSnapshot(l)
	case !asked && l.is(reads):
		g.peekAtCommits(l)
	case !asked:
		// As in peekAtCommits, but a write also needs its key's latest version.
		g.startRound(l.Op, wire.Peek)
	default:
		l.Token.Saw(&l.past, l.now)
		g.startSnapshot(l)
	}
	return false
}

// peekAtCommits has a plain read's token pass the records that were acknowledged. It also
// picks the view of the snapshot that follows. A later one would have marks that the read
// has not met, and cost it another round for their records.
func (g *Gateway) peekAtCommits(l *look) {
	l.Token.Saw(&l.past, l.now)
	g.pickView(&l.Token, &l.request)
	l.picked = true
	g.startRound(l.Op, wire.Peek)
	for i := 0; !l.parts[i].forCommits; i++ {
		l.parts[i].done = true
		l.open--
	}
}

// overlay gives each marked key the value of its highest mark that has committed.
func (l *look) overlay(g *Gateway) {
	decoded := map[*commitLookup][]Change{}
	for _, m := range l.marks { // each key's are in ascending order
		commit, result := l.commitOf(m.Mark), &l.Results[m.Key]
		if !commit.Found && !commit.Doubtful {
			continue
		}
		if decoded[commit] == nil {
			decoded[commit], _ = wire.DecodeChanges(commit.Bytes)
		}
		// A record that was lost, or is damaged, leaves a miss.
		change, changes := Change{Delete: true}, decoded[commit]
		if i, ok := slices.BinarySearchFunc(changes, l.Keys[m.Key], func(ch Change, key []byte) int { return bytes.Compare(ch.Key, key) }); ok {
			change = changes[i]
		}
		record := change.Record(m.Version)
		if change.Retimes != nil && !result.yieldsTo(&record) || l.outlasts(g, &m, record) {
			continue
		}
		l.show(result, l.Keys[m.Key], record)
		// A slower node must not show a value that has just been seen to expire; see readrule/expiry.go.
		if now := l.request.Now; record.Expires <= now && record.Expires > max(l.Token.Cut.Max(), l.past.Max(), now-nodeview.MaxLead) {
			l.past.Raise(g.home, max(record.Expires, l.request.Cut[g.home]))
		}
		if l.is(writes) {
			change.Key = l.Keys[m.Key]
			l.unapplied = &atomicWrite{mark: m.Mark, changes: []Change{change}}
		}
		if result.Found && change.Withheld != 0 {
			result.Value, result.Withheld = nil, change.Withheld
		}
	}
	for i := range l.Results {
		if l.Results[i].Found {
			l.Results[i].Ticket = Ticket{}
		}
	}
}

// show replaces a result by a record of a higher version.
func (op *Op) show(result *Result, key []byte, record mvcc.Record) {
	*result = Result{Version: record.Version, Ticket: result.Ticket, hint: op.request.Read.ReadsThrough && mvcc.IsHint(&record), outline: mvcc.Outline(&record)}
	if miss := result.Ticket.Miss; miss != nil && miss.Version.Less(record.Version) {
		miss.Raise(record.Version)
	}
	op.now = max(op.now, mvcc.Reached(&record))
	var value wire.Value
	// Replicas have left out the marks that a loss hides.
	if (readrule.Sight{Now: op.request.Now, Args: &op.request.Read}).Show(&value, key, &record) {
		op.now = max(op.now, record.Expires)
	} else if load := op.request.Read.Load; value.Found && (load == nil || load.Accepts(&record, record.Value)) {
		result.Found, result.Written, result.Value, result.Expires = true, value.Written, record.Value, record.Expires
	}
}
