package server

import (
	"cmp"
	"errors"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// The commands that change the TTL of the value which they find.

// parseExpire reads PERSIST, or EXPIRE or one of its kin. One with a condition gives errNotBlind.
func parseExpire(args [][]byte) (keycmd.Lifetime, error) {
	switch len(args) {
	case 2:
		return keycmd.Lifetime{}, nil
	case 3:
		return keycmd.ParseExpire(strings.ToLower(string(args[0])), args[2])
	}
	return keycmd.Lifetime{}, errNotBlind
}

// retime gives a key's value a lifetime, and calls then with what it was before. A value
// over maxValue is left out of that. A large one, whose size is known, is read only once it can be written again.
func (c *plainSession) retime(key []byte, life keycmd.Lifetime, maxValue, size int, then func(*gateway.Result)) error {
	if life.Left(c.host.Now()) < 0 {
		return c.readAndDelete(key, maxValue, then)
	}
	r := plain(gateway.Expire, key)
	r.TTL, r.Deadline, r.MaxValue, r.Transfer = life.TTL, life.Deadline, maxValue, size
	if err := checkKeys(r.Keys); err != nil {
		return err
	}
	return c.run(func(r *request) { then(&r.Results[0]) }, r)
}

// readAndDelete is retime for a lifetime that is over. A mere change of TTL would lose
// to a later one from another region, which would bring the value back. A key that
// has no value is deleted too, since an earlier write or fill may be on its way.
func (c *plainSession) readAndDelete(key []byte, maxValue int, then func(*gateway.Result)) error {
	r, err := c.read([][]byte{key}, cmp.Or(maxValue, keyspace.MaxValueBytes))
	if err == nil && maxValue == 0 && isCollection(r.Results[0].Found, r.Results[0].Type) {
		return keycmd.ErrWrongType
	}
	if err == nil {
		err = c.run(func(*request) {}, plain(gateway.Del, key))
	}
	if err == nil {
		then(&r.Results[0])
		r.free()
	}
	return err
}

// retimed returns the reply to giving a lifetime to a key as it was found.
func retimed(l keycmd.Lifetime, found, expires bool) int64 {
	if found && (expires || l != keycmd.Lifetime{}) {
		return 1
	}
	return 0
}

func (c *plainSession) expire(args [][]byte) error {
	life, err := parseExpire(args)
	switch {
	case errors.Is(err, errNotBlind), life.TTL != 0 && c.held.decides(args[1]):
		return c.decideKey(args)
	case err != nil:
		return err
	}
	return c.holdWrite(queued{verb: expireVerb, changes: changesNaming(args[1:2]), life: life})
}

func (c *plainSession) getEx(args [][]byte) error {
	options := args[2:]
	switch {
	case len(options) == 0:
		defer c.runHeld()
		return c.get(args)
	case len(options) == 1 && is(options[0], "PERSIST"):
		options = nil
	}
	life, err := keycmd.ParseLifetime("getex", options)
	if err != nil {
		return err
	}
	// A large value waits for its room before anything is changed.
	r, err := c.read(args[1:2], smallBytes)
	if err != nil {
		return err
	}
	bytes := r.Withheld
	r.free()
	if err := c.reserve(bytes); err != nil {
		return err
	}
	defer c.release(bytes)
	return c.retime(args[1], life, 0, bytes, func(r *gateway.Result) { c.out = form{style: asGet}.append(c.out, c.version, r) })
}
