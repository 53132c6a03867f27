package server

import (
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
)

// The commands that write several keys at once. MULTI is in multi.go.

var errNoChanges = errors.New("ERR WP.ATOMIC needs at least one SET key value [EX s | PX ms] or DEL key")

// parseAtomic reads what follows WP.ATOMIC's token. The results point into args.
func parseAtomic(command []byte, args [][]byte) (changes []gateway.Change, id []byte, late bool, err error) {
	for len(args) > 0 && err == nil {
		switch {
		case len(args) > 1 && is(args[0], "ID") && id == nil:
			id, args = args[1], args[2:]
		case is(args[0], "LATE") && !late:
			late, args = true, args[1:]
		case len(args) > 1 && is(args[0], "DEL"):
			changes, args = append(changes, gateway.Change{Key: args[1], Delete: true}), args[2:]
		case len(args) > 2 && is(args[0], "SET"):
			change := gateway.Change{Key: args[1], Value: args[2]}
			args = args[3:]
			if len(args) > 1 && ttlUnit(args[0]) != 0 {
				change.TTL, err = parseTTL(args[1], ttlUnit(args[0]), command)
				args = args[2:]
			}
			changes = append(changes, change)
		default:
			err = badOption(args[0])
		}
	}
	switch {
	case err != nil:
		return nil, nil, false, err
	case id == nil:
		return nil, nil, false, errNoID
	case len(changes) == 0:
		return nil, nil, false, errNoChanges
	}
	return changes, id, late, nil
}

func keysOf(changes []gateway.Change) [][]byte {
	keys := make([][]byte, len(changes))
	for i := range changes {
		keys[i] = changes[i].Key
	}
	return keys
}

func (c *conn) wpAtomic(args [][]byte) error {
	changes, id, late, err := parseAtomic(args[0], args[2:])
	if err != nil {
		return err
	}
	r := newRequest(tokenOnly)
	if err = c.takeID(r, id); err != nil {
		return err
	}
	keys := keysOf(changes)
	size := 0
	for i := range changes {
		size += 2*len(changes[i].Key) + len(changes[i].Value) // prepare copies the keys too
	}
	r.buf = slices.Grow(r.buf, size) // at once, or the copies would keep each buffer that it outgrew
	for i := range changes {
		changes[i].Key, changes[i].Value = r.keep(changes[i].Key), r.keep(changes[i].Value)
	}
	// No client can give a message another ID.
	r.Changes, r.MustLive = changes, !late && !r.FixedVersion
	return c.start(r, gateway.Atomic, keys, args[1])
}

func (c *plainSession) mset(args [][]byte) error {
	changes, err := parsePairs(args)
	if err != nil {
		return err
	}
	return c.holdWrite(queued{changes: changes})
}

// parsePairs reads an MSET.
func parsePairs(args [][]byte) (changes []gateway.Change, err error) {
	if len(args)%2 == 0 {
		return nil, wrongArity(args[0])
	}
	for pairs := args[1:]; len(pairs) > 0; pairs = pairs[2:] {
		changes = append(changes, gateway.Change{Key: pairs[0], Value: pairs[1]})
	}
	return changes, nil
}

// plainAtomic returns the request that makes changes together. If any is a delete, its
// Results say for each whether the key had a value before them all.
func plainAtomic(changes []gateway.Change) *request {
	r := plain(gateway.Atomic, keysOf(changes)...)
	r.Changes, r.MaxValue = changes, 1
	return r
}
