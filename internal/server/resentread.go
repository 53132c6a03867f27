package server

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Clients in cluster mode send a pipeline's refused reads again by themselves, so those would
// see the writes behind them. Those writes of the same keys are therefore refused too.

var errBehindResentRead = fmt.Errorf("%w a read of the key ahead of this write was refused; nothing was written", gateway.ErrTryAgain)

// refusedReads has a bit for each key whose read was refused in the input at hand.
type refusedReads struct {
	// keys may share a bit.
	keys keyBits
	// behind is how many bytes are left of those that had arrived by the last refusal, and fresh says that it has yet to be counted.
	behind int
	fresh  bool
}

type keyBits [4]uint64

func refusedBit(key []byte) (word, bit uint64) {
	hash := keyspace.Hash(key)
	return hash / 64 % uint64(len(keyBits{})), 1 << (hash % 64)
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
	k.keys[word] |= bit
	k.fresh = true
}

// largeReadFailure is plainFailure for a read that has failed as it came back for its large values.
func (c *plainSession) largeReadFailure(r *request, err error) error {
	if errors.Is(err, gateway.ErrTryAgain) {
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
		return k.keys[word]&bit != 0
	}
	return k.keys != keyBits{} && r.lacksID() &&
		(slices.ContainsFunc(r.Keys, has) || slices.ContainsFunc(r.Changes, func(c gateway.Change) bool { return has(c.Key) }))
}
