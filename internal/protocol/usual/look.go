package usual

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// Replica is one of the node's own. These methods change nothing in it.
type Replica interface {
	// ExpectRead adds a key, by its hash, to those that are about to be read.
	ExpectRead(reads *mvcc.Reads, hash uint64)
	// Standing is the replica's summary: it says which tokens and keys need no special care there.
	Standing(st *readrule.Standing)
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

// looker is one goroutine's room for a run of looks, during which no store is cleared.
type looker struct {
	replicas Replicas
	expected mvcc.Reads
	reading  readrule.Reading
	// met has the replicas that the run has looked at, and placeOf is one more than each shard's place there.
	met     []*standing
	placeOf []uint16
}

type standing struct {
	shard   keyspace.Shard
	replica Replica
	readrule.Standing
}

// begin begins a run.
func (l *looker) begin(replicas Replicas) {
	for _, st := range l.met {
		l.placeOf[st.shard], st.replica = 0, nil
	}
	l.replicas, l.met = replicas, l.met[:0]
}

// warm says that some keys are about to be read, so that their waits for memory can overlap.
func (l *looker) warm(spots []Spot) {
	if len(spots) < 2 {
		return
	}
	for _, spot := range spots {
		if r := l.replicas.Replica(spot.Shard); r != nil {
			r.ExpectRead(&l.expected, spot.Hash)
		}
	}
	l.expected.Warm()
}

// look answers a request for one key, or returns nil if only its replica can. The reply is good until the next call.
func (l *looker) look(shard keyspace.Shard, req *wire.Request) *wire.Reply {
	if int(shard) >= len(l.placeOf) || l.placeOf[shard] == 0 {
		if !l.meet(shard) {
			return nil
		}
	}
	st := l.met[l.placeOf[shard]-1]
	return st.replica.ReadBy(&st.Standing, req, &l.reading)
}

func (l *looker) meet(shard keyspace.Shard) bool {
	r, at := l.replicas.Replica(shard), len(l.met)
	if r == nil {
		return false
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
	st.shard, st.replica, l.placeOf[shard] = shard, r, uint16(at+1)
	r.Standing(&st.Standing)
	return true
}
