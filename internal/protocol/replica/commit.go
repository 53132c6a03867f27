package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// An entry's way through its group: one replica logs it, a peer stores it, and the first commits it.

// coordinate appends e to the replica's own log, and keeps nothing of it. Nobody sees it until a peer has it.
func (s *group) coordinate(e *mvcc.Entry) {
	if e.Flags&mvcc.Dead != 0 {
		e.Expires = max(e.Expires, s.env.Now)
	}
	s.coordinateDated(e)
}

// coordinateDated is coordinate, but leaves a tombstone the time that it has.
func (s *group) coordinateDated(e *mvcc.Entry) {
	own := s.own()
	e.From = max(s.env.Now, s.closed+1, s.journal.lastFrom+1, e.Deps.Max()+1, s.journal.journalEnd()+1)
	e.Seq, e.Origin, e.Coordinator = own.last+1, s.home, uint8(s.id.Replica+1)
	s.journal.stampAbove(e.From)
	logged := own.put(s.local().encode(e))
	if decider.IsReceipts(e.Key) {
		s.acks.lastOfMessage = e.Seq
	}
	s.journal.noteLogged(e.Deps[s.home])
	s.env.Restarts.Depended.Merge(&e.Deps) // it may commit long after a restart has been announced
	s.unconfirmedBytes += e.Bytes()
	s.countMark(logged, 1)
	s.env.InFlight += e.Bytes()
	s.sent.add(s.env.Mono, e.Seq, e.Bytes())
	s.journal.promise(s.journal.logRecord(s.home, s.id.Replica, wire.Run{Prev: e.Seq - 1, Last: e.Seq, Entries: own.after(e.Seq - 1)}))
	s.env.WroteAt = s.env.Mono
	s.env.Batch++
	s.wake()
}

// storeRun stamps and stores entries that replica j sent from its own log.
func (s *group) storeRun(j int, run *wire.Run) {
	p, l := &s.neighbours.peers[j], &s.local().logs[j]
	if run.Prev > l.firm {
		if s.env.Mono-p.rewound > 20*ms {
			p.rewind, p.owed, p.rewound = true, true, s.env.Mono
		}
		return
	}
	if uint64(len(run.Entries)) != run.Last-run.Prev {
		return
	}
	for _, e := range run.Entries {
		if e.Seq() <= l.firm {
			continue
		}
		late := e.From() <= s.closed
		if late {
			p.late = s.closed + 1
		}
		if e.Safe() != 0 {
			continue
		}
		p.owed = true
		if delay := s.env.Now - e.From(); late && delay < 2*maxTrail {
			s.trail = min(s.trail+max(delay-s.trail, 0)/16, maxTrail)
		}
	}
	s.intake.take(s.home, j, run, s.closed+1)
}

// commit takes a peer's acknowledgement of the own log up to position through.
func (s *group) commit(through uint64, late stamp.Time) {
	own := s.own()
	if through <= own.firm {
		return
	}
	s.env.acked = wire.Acked{Through: through, Late: late}
	// Before any reply leaves: should the peer's disk be rolled back, only this frame
	// shows that the entries were committed, and at which stamps.
	s.journal.note(&s.env.acked)
	s.env.Promised = true
	entries := own.after(own.firm)[:through-own.firm]
	own.confirm(through, entries)
	s.history.noteStampedAlone(entries)
	for _, e := range entries {
		e.SetSafe(max(e.From(), late))
		s.checkCommit(e)
		s.unconfirmedBytes = max(s.unconfirmedBytes-e.Bytes(), 0)
		s.countMark(e, -1)
	}
	s.intake.admitRun(s.home, entries)
	s.tellWatched(entries)
	s.acks.committed(entries)
}

// watch has an entry that was just coordinated get its Safe when it commits.
func (s *group) watch(e *mvcc.Entry) { s.watched = append(s.watched, e) }

func (s *group) tellWatched(committed []mvcc.Raw) {
	for _, e := range committed {
		for ; len(s.watched) > 0 && s.watched[0].Seq <= e.Seq(); s.watched = s.watched[1:] {
			if w := s.watched[0]; w.Seq == e.Seq() && w.From == e.From() {
				w.Safe = e.Safe()
			}
			s.watched[0] = nil
		}
	}
}

func (s *group) commitAgain(e *mvcc.Entry) {
	again := *e
	again.Record, again.Safe, again.Homebound = e.Original(), 0, false
	s.coordinate(&again)
}

// countMark keeps count of an own entry that is logged (n = 1) or confirmed (-1).
func (s *group) countMark(logged mvcc.Raw, n int) {
	if logged.Plain() {
		return
	}
	var e mvcc.Entry
	logged.Decode(&e)
	if _, marked := mvcc.FirstMark(&e.Record); !marked {
		return
	}
	if s.marking == nil {
		s.marking = map[uint64]int{}
	}
	s.marking[e.Hash] += n
	if s.marking[e.Hash] <= 0 {
		delete(s.marking, e.Hash)
	}
}

// expect fetches what taking runs of region r's logs will read, from log first on. A
// replica has gone cold between two messages, and would wait for each line in turn.
func (s *group) expect(r stamp.Region, first int, runs ...*wire.Run) {
	o := &s.origins[r]
	prefetch.Value(o)
	prefetch.Value(&s.neighbours.peers)
	prefetch.Value(s)
	prefetch.Value(s.own())
	prefetch.Slice(s.streams.subs)
	s.store.ExpectFrom(r)
	bytes := 0
	for i, run := range runs {
		for _, e := range run.Entries {
			s.store.ExpectKey(keyspace.Hash(e.Key()))
			bytes += len(e)
		}
		l := &o.logs[first+i]
		prefetch.Slice(l.lineage)
		if len(run.Entries) > 0 {
			prefetch.Append(l.entries)
			s.store.ExpectLog(r, first+i)
		}
	}
	o.expectBytes(bytes)
}
