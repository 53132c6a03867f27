package server

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// redis-py's cluster client sends a pipeline's refused reads again by themselves, so they would
// see the writes behind them. Those writes of the same keys are therefore refused too.

var errBehindResentRead = fmt.Errorf("%w a read of the key ahead of this write was refused; nothing was written", gateway.ErrTryAgain)

// refusedReads has a bit for each key whose read was refused in the input at hand. Keys may share one.
type refusedReads [4]uint64

func refusedBit(key []byte) (word, bit uint64) {
	hash := keyspace.Hash(key)
	return hash / 64 % uint64(len(refusedReads{})), 1 << (hash % 64)
}

// note takes a request that has ended.
func (k *refusedReads) note(r *request) {
	if !r.Refused() || r.lacksID() {
		return
	}
	unanswered := r.Unanswered()
	for i, key := range r.Keys {
		if !slices.Contains(unanswered, true) || unanswered[i] {
			k.add(key)
		}
	}
}

func (k *refusedReads) add(key []byte) {
	word, bit := refusedBit(key)
	k[word] |= bit
}

// largeReadFailure is plainFailure for a read that has failed as it came back for its large values.
func (c *plainSession) largeReadFailure(r *request, err error) error {
	if c.library == heedsClusterDown && errors.Is(err, gateway.ErrTryAgain) {
		for _, key := range r.Keys {
			c.refusedReads.add(key)
		}
	}
	return c.plainFailure(err)
}

// precede reports whether a request may write one of the keys.
func (k *refusedReads) precede(r *request) bool {
	has := func(key []byte) bool {
		word, bit := refusedBit(key)
		return k[word]&bit != 0
	}
	return *k != refusedReads{} && r.lacksID() &&
		(slices.ContainsFunc(r.Keys, has) || slices.ContainsFunc(r.Changes, func(c gateway.Change) bool { return has(c.Key) }))
}
