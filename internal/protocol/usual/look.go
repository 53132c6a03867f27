package usual

import (
	"fmt"
	"reflect"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/invariants"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Replica is one of the node's own. These methods change nothing in it.
type Replica interface {
	// Standing is the replica's summary: it says which tokens and keys need no special care there.
	Standing(st *readrule.Standing)
	Brief(b *readrule.Brief)
	// ReadBy answers by readrule.Read, or returns nil.
	ReadBy(st *readrule.Standing, req *wire.Request, rd *readrule.Reading) *wire.Reply
}

// Replicas returns the node's replica of a shard, or nil.
type Replicas interface {
	Replica(shard keyspace.Shard) Replica
}

// Spot is where a key lives.
type Spot struct {
	Hash  uint64
	Shard keyspace.Shard
}

// looker is one goroutine's room for a run of looks, during which the node does not change.
type looker struct {
	env      *nodeview.View
	replicas Replicas
	// met has the replicas that the run has looked at, and placeOf is one more than each shard's place there.
	met      []*standing
	placeOf  []uint16
	expected mvcc.Reads
	glimpse  readrule.Glimpse
	reading  readrule.Reading
}

type standing struct {
	shard keyspace.Shard
	// whole says that full has been taken, which few looks need.
	whole   bool
	replica Replica
	brief   readrule.Brief
	full    readrule.Standing
}

// begin begins a run.
func (l *looker) begin(env *nodeview.View, replicas Replicas) {
	for _, st := range l.met {
		l.placeOf[st.shard], st.replica, st.brief.Store, st.brief.Watermark = 0, nil, nil, nil
	}
	l.env, l.replicas, l.met = env, replicas, l.met[:0]
}

// warm says that some keys are about to be read, so that their waits for memory can overlap.
func (l *looker) warm(spots []Spot) {
	if len(spots) < 2 {
		return
	}
	for _, spot := range spots {
		if st := l.standingOf(spot.Shard); st != nil {
			l.expected.Add(st.brief.Store, spot.Hash)
		}
	}
	l.expected.Warm()
}

// look answers a request for one key, or returns nil if only its replica can. The reply is good until the next call.
func (l *looker) look(shard keyspace.Shard, req *wire.Request) *wire.Reply {
	st := l.standingOf(shard)
	if st == nil {
		return nil
	}
	m := readrule.Glance(l.env, &st.brief, req, &l.glimpse)
	if m == nil {
		return l.lookClosely(st, req)
	}
	if invariants.Enabled {
		checkGlance(req, m, l.lookClosely(st, req))
	}
	return m
}

func (l *looker) lookClosely(st *standing, req *wire.Request) *wire.Reply {
	if !st.whole {
		st.replica.Standing(&st.full)
		st.whole = true
	}
	return st.replica.ReadBy(&st.full, req, &l.reading)
}

// checkGlance holds its reply to that of the whole rule.
func checkGlance(req *wire.Request, got, want *wire.Reply) {
	glance := *got
	if req.Verb != wire.Snapshot {
		glance.Until = stamp.Vector{}
	}
	if !reflect.DeepEqual(&glance, want) {
		panic(fmt.Sprintf("a glance at %q gave %+v, and the rule %+v", req.Keys[0], got, want))
	}
}

// standingOf returns nil if the node has no replica of the shard.
func (l *looker) standingOf(shard keyspace.Shard) *standing {
	if int(shard) < len(l.placeOf) && l.placeOf[shard] != 0 {
		return l.met[l.placeOf[shard]-1]
	}
	return l.meet(shard)
}

func (l *looker) meet(shard keyspace.Shard) *standing {
	r, at := l.replicas.Replica(shard), len(l.met)
	if r == nil {
		return nil
	}
	if at == cap(l.met) {
		l.met = append(l.met, nil)
	}
	if l.met = l.met[:at+1]; l.met[at] == nil {
		l.met[at] = new(standing)
	}
	if more := int(shard) + 1 - len(l.placeOf); more > 0 {
		l.placeOf = append(l.placeOf, make([]uint16, more)...)
	}
	st := l.met[at]
	st.shard, st.whole, st.replica, l.placeOf[shard] = shard, false, r, uint16(at+1)
	r.Brief(&st.brief)
	return st
}
