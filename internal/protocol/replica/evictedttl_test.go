package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

func TestAnExpiryThatFindsNothingIsWrittenIfTheValueMayBeElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		evicts, want bool
		prepare      func(*Replica)
	}{
		"evicted":                  {evicts: true, want: true, prepare: func(s *Replica) { s.admit(remoteEntry(start, 0, 3)); evictAll(t, s) }},
		"evicted before its copy":  {want: true, prepare: func(s *Replica) { s.admit(remoteEntry(start, 0, 3)); evictAll(t, s) }},
		"perhaps evicted long ago": {evicts: true, want: true, prepare: func(*Replica) {}},
		"never written":            {prepare: func(*Replica) {}},
		"deleted": {evicts: true, prepare: func(s *Replica) {
			e := remoteEntry(start, 0, 0)
			e.Flags = mvcc.Dead
			s.admit(e)
			settleAll(s)
		}},
	} {
		s, _ := activeReplica()
		s.env.Reclaimer = mvcc.NewReclaimer(scratch.InMemory(), c.evicts)
		c.prepare(s)
		s.watermark = stamp.Vector{start + ms, start + ms}
		value := s.look(&wire.Request{Verb: wire.Read, Keys: [][]byte{[]byte("fare")}, Versions: true}).Values[0]
		if value.Found || value.Retained != c.want {
			t.Errorf("%s: the read gives %+v", name, value)
		}
	}
}

func TestSuchAnExpiryEndsOnlyAnOlderValue(t *testing.T) {
	// It is logged late, as by a replica that was paused.
	const old, made, deadline = start - 5*stamp.Second, start - 2*stamp.Second, start + 60*stamp.Second
	value := func(written, expires stamp.Time) mvcc.Record {
		return mvcc.Record{Version: stamp.Version{Time: written}, Value: []byte("455"), Expires: expires}
	}
	for name, c := range map[string]struct {
		value        mvcc.Record
		change, want stamp.Time
	}{
		"with no end":       {value(old, 0), deadline, deadline},
		"with a later end":  {value(old, deadline+ms), deadline, deadline},
		"with a sooner end": {value(old, deadline-ms), deadline, deadline - ms},
		"made to persist":   {value(old, deadline), 0, deadline},
		"written meanwhile": {value(made-10*ms, 0), deadline, 0},
		"written after it":  {value(made+ms, 0), deadline, 0},
		"retimed meanwhile": {mvcc.Retimed(new(value(old, deadline)), stamp.Version{Time: made - 10*ms}, 0), deadline, 0},
	} {
		for _, order := range [][]int{{0, 1}, {1, 0}} {
			s, _ := activeReplica()
			records := []mvcc.Record{c.value, mvcc.Touch(stamp.Version{Time: made}, c.change)}
			for _, i := range order {
				e := remoteEntry(start-stamp.Time(1-i), 0, 0)
				e.Record, e.Coordinator = records[i], 1
				s.admit(e)
				settleAll(s)
			}
			key := []byte("fare")
			if got, _ := s.findHeld(keyspace.Hash(key), key, &mvcc.Everything); !mvcc.Live(&got, start) || got.Expires != c.want {
				t.Errorf("a value %s, in the order %v, is %+v; want it to end at %d", name, order, got, c.want)
			}
		}
	}
}
