package replica

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/mixed"
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// decisions joins the replica to its decider, as a decider.Replica.
type decisions struct {
	decisionsUses
	decider *decider.Decider
	// settled is what the stable time would be if no crossing held it back.
	settled stamp.Time
	// request, reading and found are used again for each Read.
	request wire.Request
	reading Reading
	found   decider.Reading
}

func (s *decisions) init() {
	s.decider = decider.New(decider.Config{Replica: s, Env: &s.env.View, Regions: s.regions, Commands: &s.env.Commands})
	s.crossings.Changed = func(change *mvcc.CrossingChange) { s.journal.note(&wire.Crossed{CrossingChange: *change}) }
}

// take accepts a call that has been screened as any write is.
func (s *decisions) take(from topology.NodeID, req *wire.Request) {
	switch unsure := s.gate.MayPredateLoss(req, 0); { // a result's version may be of any age
	case unsure && deletes(req):
		s.refuse(from, req.ID, wire.Raise)
	case unsure, !s.neighbours.Serving():
		s.refuse(from, req.ID, wire.Elsewhere)
	default:
		s.env.NoteDependent(req)
		s.env.InFlight += int64(len(req.Write.Record.Value))
		if !s.mayBeGivenUp(from, req.Write.Decision.Wanted) {
			req.Write.Decision.Wanted = 0
		}
		s.decider.Take(from, req)
		s.wake()
	}
}

// progressed acts on a peer's report, or the end of a sync.
func (s *decisions) progressed() {
	if s.decider.Busy() {
		s.decider.Answer()
		s.wake()
	}
}

// step decides once for all the input at hand.
func (s *decisions) step() {
	if s.decider.Busy() && s.current {
		s.decider.Step()
	}
}

// holdPurge keeps a stable time from passing any open proposal, whose results must meet the tombstones that beat them.
// Nor does it pass a crossing.
func (s *decisions) holdPurge(stable stamp.Time) stamp.Time {
	settled := mvcc.View{At: s.store.Horizon}
	for r := range s.env.Map.LiveIn(s.regions) {
		key := decider.ProposalKeys[r]
		hash := keyspace.Hash(key)
		if !s.store.MayHaveReserved(hash) {
			continue
		}
		if record, _ := s.store.FindInMemory(hash, key, &settled); len(record.Value) > 0 {
			if last := wire.ProposalHead(record.Value); last.Open {
				stable = min(stable, last.Since)
			}
		}
	}
	s.settled = max(stable, s.stable)
	return min(stable, s.crossings.Stable())
}

func (s *decisions) Highest(key []byte) mvcc.Record {
	record, _ := s.store.Find(keyspace.Hash(key), key, &mvcc.Everything)
	return record
}

func (s *decisions) Read(key []byte) *decider.Reading {
	hash, rd, st := keyspace.Hash(key), &s.reading.Reading, &s.reading.standing
	s.request.Verb = wire.Fresh
	s.reads.setStanding(st)
	if rd.Open(st, s.store, (*owner)(s.reads), &s.request) != readrule.Open {
		return nil
	}
	if !keyspace.Reserved(key) {
		s.store.RecallAbsent(hash, key)
	}
	k := rd.Show(hash, key)
	if !rd.Close() {
		s.reads.covers(s.needs(&rd.Need))
		return nil
	}
	s.found = decider.Reading{Record: k.Record, Found: k.Value.Found, Marks: rd.Reply.Marks, Past: rd.Reply.Past, Now: rd.Reply.Now, Shown: rd.Shown}
	if result := s.crossings.Overruling(key, &k.Record, &rd.View); result != nil {
		s.found.Overruling = new(result.Record)
		s.found.Overruling.Value, s.found.Overruling.Packed = bytes.Clone(s.env.Expanded(result.Record)), false
	}
	s.found.Retiming = s.crossings.Retiming(key)
	s.found.Record.Value, s.found.Record.Packed = s.env.Expanded(k.Record), false
	if !mvcc.Decided(&k.Record) { // a change of its TTL may repeat it
		s.found.Record.History = mvcc.Repeatable(k.Record, k.Entry).History
	}
	return &s.found
}

func (s *decisions) Arrived(past *stamp.Vector) bool {
	_, awaits := s.env.Awaits(past, s.Horizon)
	return !awaits
}

func (s *decisions) Reflects(past *stamp.Vector) bool {
	need := s.needs(past)
	return s.reads.covers(need) && s.Arrived(&need)
}

func (s *decisions) HoldsAll(r stamp.Region) bool { return s.holdsAll(r) }

func (s *decisions) Log(key []byte, record mvcc.Record, deps stamp.Vector) uint64 {
	if _, isHead := mvcc.HeadOf(&record); !isHead && !keyspace.Reserved(key) && pack.Promising(record.Value) {
		if packed := s.env.Packer.Pack(record.Value, pack.Audience(s.regions)); packed != nil {
			record.Value, record.Packed = packed, true
		}
	}
	e := &mvcc.Entry{Deps: deps, Record: record, Homebound: true}
	e.Own(key, record.Value)
	s.group.coordinate(e)
	return e.Seq
}

func (s *decisions) Mix(key []byte) {
	if !s.env.Mixed.Has(key) {
		s.env.Mix(mixed.PrefixOf(key))
	}
}

// Mix adds to the node's mixed prefixes, and journals those that are new. Each link gets them ahead of its next message.
func (e *Env) Mix(prefixes ...mixed.Prefix) {
	known := e.Mixed.Len()
	if e.Mixed.Add(prefixes...); known < e.Mixed.Len() {
		e.Journal.Put(0, &wire.Mixed{Prefixes: e.Mixed.Since(known)})
	}
}

func (s *decisions) CloseLogged() { s.group.raiseClosed(min(s.journal.lastFrom, s.env.Present())) }

func (s *decisions) Collected() uint64 { return s.group.collected }

func (s *decisions) Secure(shown wire.Positions, since stamp.Time) bool {
	if s.exposure.secure(shown) {
		return true
	}
	if s.env.Syncs.Always || !s.neighbours.hearsBothPeers() || s.env.Mono-since >= s.syncAfter() {
		s.exposure.syncLogs()
	}
	return false
}

func (s *decisions) Clock() stamp.Time { return max(s.env.Now, s.closed) }

func (s *decisions) SettledThrough() stamp.Time {
	through := stamp.Never
	for r := range s.env.Map.LiveIn(topology.Everywhere) {
		through = min(through, s.store.Horizon[r], s.watermark[r])
	}
	return max(min(through, s.store.Horizon[s.home]), s.stable)
}

// LostAt counts another region's loss if that hides values here, or is about to.
func (s *decisions) LostAt() stamp.Time { return max(s.gate.Loss(s.home).At, s.HiddenBelow()) }

func (s *decisions) HiddenBelow() stamp.Time {
	at := s.bar
	if s.gate.Doubts.Provisional {
		at = max(at, s.gate.Loss(s.home).At)
	}
	for r := range topology.RegionsIn(s.gate.Lossy()) {
		at = max(at, s.gate.Loss(r).Hides)
	}
	return at
}

func (s *decisions) Full() bool {
	full, _ := s.neighbours.shardMemory()
	return full
}

func (s *decisions) Evicts() bool { return s.neighbours.hasHoles() }

func (s *decisions) Forgot() bool { return s.store.Forgot }

func (s *decisions) Patience() stamp.Time {
	return s.syncAfter() + stamp.Time(s.env.Rand.Int64N(int64(s.patience())))
}

func (s *decisions) Reply(to topology.NodeID, m *wire.Reply) { s.env.Out.Reply(to, m) }

// ReceiptBytes returns the memory of the index of decisions' receipts.
func (s *Replica) ReceiptBytes() int64 { return s.decisions.decider.Bytes() }

// ReplyBytes returns how much of the store holds the long replies in those receipts.
func (s *Replica) ReplyBytes() int64 { return s.decisions.decider.ReplyBytes() }
