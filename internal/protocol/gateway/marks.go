package gateway

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// How a read that meets marks learns whether their atomic writes have committed. It
// becomes a snapshot of its keys and of all those commit records, at one view.

// lookups is that part of a read's progress.
type lookups struct {
	// marks are those that the round met. Their keys are indexes into the Op's.
	marks []wire.KeyMark
	// commits has the records that the round asks for. Their keys follow the Op's
	// own in progress.keys, in the same order.
	commits []commitLookup
	// wanted has, for each of their shards, the keys whose changes it is to return, in order.
	wanted map[keyspace.Shard][][]byte
	// picked says that the request has the view for the next snapshot.
	picked bool
	// unapplied has the change that an Expire found only in a commit record.
	unapplied *atomicWrite
}

type commitLookup struct {
	key []byte
	wire.Value
}

// heedsMarks reports whether the Op's reads must know what their keys hold.
func (op *Op) heedsMarks() bool {
	return op.reads() || op.Kind == Expire || op.Plain && op.deletes() && !op.Yielded() || op.readsVersions()
}

// forCommits reports whether a part of a read asks for commit records.
func (op *Op) forCommits(p *part) bool { return len(op.commits) > 0 && p.first >= len(op.Keys) }

func (op *Op) absorbMarks(p *part, m *wire.Reply) {
	for _, mark := range m.Marks {
		if op.heedsMarks() && mark.Key < p.end-p.first && !mark.Version.Less(op.request.Against) {
			mark.Key = int(uint16(op.order[p.first+mark.Key]))
			op.marks = append(op.marks, mark)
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

func (op *Op) absorbCommits(p *part, m *wire.Reply) {
	for i := range min(len(m.Values), p.end-p.first) {
		found := &op.commits[p.first-len(op.Keys)+i]
		found.Value = m.Values[i]
		found.Bytes = op.keep(found.Bytes)
	}
}

func (op *Op) commitOf(mark mvcc.Mark) *commitLookup {
	i, asked := slices.BinarySearchFunc(op.commits, mark.CommitKey(), func(c commitLookup, key []byte) int { return bytes.Compare(c.key, key) })
	if !asked {
		return nil
	}
	return &op.commits[i]
}

// askedFor reports whether the round has asked for a marked key's change.
func (g *Gateway) askedFor(op *Op, m wire.KeyMark) bool {
	_, wanted := slices.BinarySearchFunc(op.wanted[g.decidingShard(m.Mark)], op.Keys[m.Key], bytes.Compare)
	return wanted && op.commitOf(m.Mark) != nil
}

// wantMarkedKeys has the records' replicas return the changes of the keys that were marked.
func (g *Gateway) wantMarkedKeys(op *Op) {
	op.wanted = map[keyspace.Shard][][]byte{}
	for _, m := range op.marks {
		shard := g.decidingShard(m.Mark)
		op.wanted[shard] = append(op.wanted[shard], op.Keys[m.Key])
	}
	for shard, keys := range op.wanted {
		slices.SortFunc(keys, bytes.Compare)
		op.wanted[shard] = slices.CompactFunc(keys, bytes.Equal)
	}
}

// askForCommits makes the next round ask for the records of the marks that were met.
func (g *Gateway) askForCommits(op *Op) {
	op.forgetCommits()
	op.parts = slices.DeleteFunc(op.parts, func(p part) bool { return p.end == 0 }) // see holdDecidingShards
	for _, m := range op.marks {
		op.commits = append(op.commits, commitLookup{key: m.CommitKey()})
	}
	slices.SortFunc(op.commits, func(a, b commitLookup) int { return bytes.Compare(a.key, b.key) })
	op.commits = slices.CompactFunc(op.commits, func(a, b commitLookup) bool { return bytes.Equal(a.key, b.key) })
	for i, c := range op.commits {
		mark, _ := mvcc.MarkOfCommit(c.key)
		if shard := g.decidingShard(mark); i == 0 || shard != op.parts[len(op.parts)-1].shard {
			op.parts = append(op.parts, part{shard: shard, first: len(op.keys)})
		}
		op.keys = append(op.keys, c.key)
		op.parts[len(op.parts)-1].end = len(op.keys)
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

func (op *Op) forgetCommits() {
	if len(op.commits) > 0 {
		op.parts = slices.DeleteFunc(op.parts, func(p part) bool { return op.forCommits(&p) })
		op.keys, op.commits = op.keys[:len(op.Keys)], nil
	}
}

// resolveMarks ends a round that met marks. It reports whether the Op's Results are
// complete, and otherwise has started another round.
func (g *Gateway) resolveMarks(op *Op) bool {
	verb, asked := op.request.Verb, len(op.commits) > 0
	if verb == wire.Snapshot && !slices.ContainsFunc(op.marks, func(m wire.KeyMark) bool { return !g.askedFor(op, m) }) {
		op.overlay()
		return true
	}
	g.askForCommits(op)
	g.wantMarkedKeys(op)
	if op.writes() {
		// Its time allowed for one round of reading. A busy key must not renew that for ever.
		op.deadline = max(op.deadline, min(g.env.Mono, op.since+readLimit)+g.writeWait(op))
	}
	switch {
	case verb == wire.Snapshot:
		// A later view could have other marks again, without end on a busy key.
		g.startRound(op, wire.Snapshot)
	case verb == wire.Read:
		g.startSnapshot(op)
	case !asked && op.reads():
		g.peekAtCommits(op)
	case !asked:
		// As in peekAtCommits, but a write also needs its key's latest version.
		g.startRound(op, wire.Peek)
	default:
		op.Token.Saw(&op.past, op.now)
		g.startSnapshot(op)
	}
	return false
}

// peekAtCommits has a plain read's token pass the records that were acknowledged. It also
// picks the view of the snapshot that follows. A later one would have marks that the read
// has not met, and cost it another round for their records.
func (g *Gateway) peekAtCommits(op *Op) {
	op.Token.Saw(&op.past, op.now)
	g.pickView(&op.Token, &op.request)
	op.picked = true
	g.startRound(op, wire.Peek)
	for i := 0; !op.forCommits(&op.parts[i]); i++ {
		op.parts[i].done = true
		op.open--
	}
}

// overlay gives each marked key the value of its highest mark that has committed.
func (op *Op) overlay() {
	decoded := map[*commitLookup][]Change{}
	for _, m := range op.marks { // each key's are in ascending order
		commit, result := op.commitOf(m.Mark), &op.Results[m.Key]
		if !commit.Found && !commit.Doubtful {
			continue
		}
		if decoded[commit] == nil {
			decoded[commit], _ = wire.DecodeChanges(commit.Bytes)
		}
		// A record that was lost, or is damaged, leaves a miss.
		change, changes := Change{Delete: true}, decoded[commit]
		if i, ok := slices.BinarySearchFunc(changes, op.Keys[m.Key], func(ch Change, key []byte) int { return bytes.Compare(ch.Key, key) }); ok {
			change = changes[i]
		}
		record := change.Record(m.Version)
		if change.Retimes != nil && !result.yieldsTo(&record) {
			continue
		}
		op.show(result, record)
		if op.Kind == Expire {
			op.unapplied = &atomicWrite{mark: m.Mark, changes: []Change{change}}
		}
		if result.Found && change.Withheld != 0 {
			result.Value, result.Withheld = nil, change.Withheld
		}
	}
	for i := range op.Results {
		if op.Results[i].Found {
			op.Results[i].Ticket = Ticket{}
		}
	}
}

// show replaces a result by a record of a higher version.
func (op *Op) show(result *Result, record mvcc.Record) {
	*result = Result{Version: record.Version, Ticket: result.Ticket, hint: op.request.ReadsThrough && mvcc.IsHint(&record), outline: mvcc.Outline(&record)}
	if miss := result.Ticket.Miss; miss != nil && miss.Version.Less(record.Version) {
		miss.Version = record.Version
	}
	op.now = max(op.now, mvcc.Reached(&record))
	switch load := op.request.Load; {
	case !mvcc.Live(&record, op.request.Now):
		op.now = max(op.now, record.Expires)
	case result.hint && !op.request.KeepsHints:
	case load == nil || load.Accepts(&record, record.Value):
		result.Found, result.Value, result.Expires = true, record.Value, record.Expires
	}
}
