package mvcc

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// Sweep is one step of the walk that frees memory nobody asks about.
type Sweep struct {
	// Steps is the number of steps that a walk over every key should take.
	Steps int
	// Expired is a time that every read has reached. Values that lapsed by
	// then are dropped; their versions stay, so that older ones still lose.
	Expired stamp.Time
	// Purge is a time below which no write can arrive any more, anywhere.
	// Dead versions older than it are dropped whole.
	Purge stamp.Time
	// Evict, if set, picks live values to drop, until EvictBytes have gone.
	Evict      func(hash uint64) bool
	EvictBytes int
}

// maxEvictVisits bounds a step that finds little to evict.
const maxEvictVisits = 8192

// maxSweptAhead is about what one scan visits.
const maxSweptAhead = 32

// Sweep takes the step, and returns how many values it evicted.
func (s *Store) Sweep(step Sweep) (evicted int) {
	s.joiner.forgotten = max(s.joiner.forgotten, step.Purge)
	if s.mortal == 0 && step.EvictBytes <= 0 {
		return 0
	}
	type victim struct {
		key    []byte
		record Record
	}
	var victims []victim
	visits := 0
	visit := func(key []byte, r Record) {
		visits++
		switch {
		case r.Flags&Dead != 0:
			if max(LastTouched(&r), r.Expires) >= step.Purge {
				return
			}
		case !Live(&r, step.Expired):
		case step.EvictBytes > 0 && step.Evict(keyspace.Hash(key)):
			step.EvictBytes -= len(r.Value)
			r.Expires = step.Expired
			evicted++
		default:
			return
		}
		r.History = bytes.Clone(r.History)
		victims = append(victims, victim{bytes.Clone(key), r})
	}
	quota := s.settled.Len()/step.Steps + 1 - s.sweptAhead
	for visits < quota || step.EvictBytes > 0 && visits < maxEvictVisits {
		if s.sweepAt = s.settled.Scan(s.sweepAt, visit); s.sweepAt == 0 {
			break
		}
	}
	s.sweptAhead = min(max(visits-quota, 0), maxSweptAhead)
	for _, v := range victims {
		hash := keyspace.Hash(v.key)
		if v.record.Flags&Dead == 0 {
			s.Put(v.key, Tombstone(&v.record, v.record.Expires))
		} else if s.chains.get(hash) == nil { // or a lower entry could settle in its place
			s.settled.Delete(hash, v.key)
			s.tally(v.key, &v.record, -1)
		}
	}
	return evicted
}
