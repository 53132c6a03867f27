package replica

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// restartedReplica returns a replica that is ready for Replay.
func restartedReplica() *Replica {
	s, _ := activeReplica()
	s.env.LogBytes = 1 << 30
	return New(s.env, 0)
}

// loggedAt returns position seq of a log of region 1, stamped seq seconds after the start.
func loggedAt(seq uint64) *wire.Logged {
	at := start + stamp.Time(seq)*stamp.Second
	e := &mvcc.Entry{From: at, Safe: at, Seq: seq, Record: mvcc.Record{Version: stamp.Version{Time: at}}}
	e.Own(fmt.Append(nil, "fare:", seq), []byte("455"))
	return &wire.Logged{Origin: 1, Run: wire.RunOf(seq-1, seq, e)}
}

func metaAt(horizon, purged stamp.Time) *wire.Meta {
	m := &wire.Meta{Purged: start + purged*stamp.Second}
	m.Horizon[1], m.Marks[1].Epoch = start+horizon*stamp.Second, firstEpoch
	return m
}

func replay(t *testing.T, s *Replica, m wire.Message) {
	t.Helper()
	if err := s.replaying.Replay(m); err != nil {
		t.Fatal(err)
	}
}

func TestReplayHoldsOnlyWhatALaterMetaStillNeeds(t *testing.T) {
	const entries, horizon, purged = 1000, 990, 980
	s, meta := restartedReplica(), metaAt(horizon, purged)
	s.replaying.Foresee(meta)
	l := &s.origins[1].logs[0]
	for seq := range uint64(entries) {
		replay(t, s, loggedAt(seq+1))
		if _, unsettled, _ := s.store.Sizes(); max(unsettled, len(l.entries)) > 2*replayTogether {
			t.Fatalf("%d entries are unsettled, and %d in the log", unsettled, len(l.entries))
		}
	}
	replay(t, s, meta)
	if keys, unsettled, _ := s.store.Sizes(); keys != horizon || unsettled != entries-horizon || l.base != purged-1 {
		t.Errorf("%d keys have settled, %d have not, and the log starts after %d", keys, unsettled, l.base)
	}
}

func TestAHorizonDoesNotOutliveItsData(t *testing.T) {
	s := restartedReplica()
	journal := []wire.Message{metaAt(1000, 1000), &wire.Cleared{}}
	for _, m := range journal {
		s.replaying.Foresee(m)
	}
	for seq := range uint64(2 * replayTogether) {
		journal = append(journal, loggedAt(seq+1))
	}
	for _, m := range journal {
		replay(t, s, m)
	}
	if keys, _, _ := s.store.Sizes(); keys != 0 || s.store.Horizon != (stamp.Vector{}) {
		t.Errorf("%d keys have settled, under %v", keys, s.store.Horizon)
	}
}

func TestACopyJournalsOnlyWhatTheReplicaLacks(t *testing.T) {
	s, _ := activeReplica()
	record := func(at stamp.Time) mvcc.Record { return mvcc.Record{Version: stamp.Version{Time: at}} }
	step := &wire.State{Life: 1, Cursor: 1}
	for key, held := range map[string]stamp.Time{"older": 1, "same": 2, "newer": 3, "absent": 0} {
		if held != 0 {
			s.store.Put([]byte(key), record(held))
		}
		step.Records = append(step.Records, wire.KeyRecord{Key: []byte(key), Record: record(2)})
	}
	peer := s.id.Members[1].Node
	s.copying.source, s.copying.scope, s.copying.askedAt = peer, wholeCopy, start
	s.env.Journal.Take()
	s.Receive(peer, step)

	after := restartedReplica()
	_, m, _, err := new(wire.Reader).Next(s.env.Journal.Take())
	if err != nil {
		t.Fatal(err)
	}
	replay(t, after, m)
	for key, want := range map[string]bool{"older": true, "same": false, "newer": false, "absent": true} {
		if got := !after.store.Lacks([]byte(key), new(record(2))); got != want {
			t.Errorf("%s was journalled: %v", key, got)
		}
	}
}

// The fill came before a write that its miss had seen, and did not settle until after.
func TestReplayTakesNoWriteThatAMissSawForARival(t *testing.T) {
	for _, foresee := range []bool{false, true} {
		s, meta := restartedReplica(), metaAt(1000, 0)
		meta.Horizon[2], meta.Marks[2].Epoch = meta.Horizon[1], firstEpoch
		write := loggedAt(1)
		seen := write.Run.Entries[0].Entry()
		at := seen.Safe + stamp.Second
		fill := &mvcc.Entry{From: at, Safe: at, Origin: 2, Seq: 1, Deps: stamp.Vector{1: at}}
		miss := mvcc.Miss{Version: stamp.Version{Time: at - ms}}
		miss.Seen.Raise(stamp.LogOf(1, write.Log), seen.From)
		fill.Record = mvcc.NewFill(miss, at, nil, 0, 0)
		fill.Own(seen.Key, nil)
		if foresee {
			s.replaying.Foresee(meta)
		}
		replay(t, s, &wire.Logged{Origin: 2, Run: wire.RunOf(0, 1, fill)})
		replay(t, s, metaAt(0, 0))
		replay(t, s, write)
		replay(t, s, meta)
		if shown, _ := s.store.FindInMemory(fill.Hash, fill.Key, &mvcc.Everything); shown.Flags != mvcc.Filled {
			t.Errorf("with foresight %v, a read finds %+v", foresee, shown)
		}
	}
}
