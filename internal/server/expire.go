package server

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The commands that change the TTL of the value which they find.

// lifetime is a TTL, or else a deadline. The zero lifetime has no end.
type lifetime struct{ ttl, deadline stamp.Time }

var lifetimeOver = lifetime{deadline: 1}

// left returns the TTL that the lifetime comes to, which is negative if that is over.
func (l lifetime) left(now stamp.Time) stamp.Time {
	switch {
	case l.deadline == 0:
		return l.ttl
	case l.deadline <= now:
		return -1
	}
	return l.deadline - now
}

func newLifetime(arg []byte, unit stamp.Time, absolute bool, command []byte) (l lifetime, err error) {
	if absolute {
		l.deadline, err = parseDeadline(arg, unit, command)
	} else {
		l.ttl, err = parseTTL(arg, unit, command)
	}
	return l, err
}

// parseLifetime reads the one option EX, PX, EXAT or PXAT, if there is any.
func parseLifetime(command []byte, options [][]byte) (lifetime, error) {
	if len(options) == 0 {
		return lifetime{}, nil
	}
	option, absolute := bytes.CutSuffix(bytes.ToUpper(options[0]), []byte("AT"))
	if ttlUnit(option) == 0 || len(options) != 2 {
		return lifetime{}, errSyntax
	}
	return newLifetime(options[1], ttlUnit(option), absolute, command)
}

// parseExpire reads EXPIRE, one of its kin, or PERSIST.
func parseExpire(args [][]byte) (lifetime, error) {
	name := strings.ToUpper(string(args[0]))
	switch {
	case name == "PERSIST":
		return lifetime{}, nil
	case len(args) == 3:
	case slices.Contains([]string{"NX", "XX", "GT", "LT"}, strings.ToUpper(string(args[3]))):
		return lifetime{}, refusal(fmt.Sprintf("%s %s", name, bytes.ToUpper(args[3])), readsThenWrites)
	default:
		return lifetime{}, badOption(args[3])
	}
	unit := stamp.Second
	if name[0] == 'P' {
		unit = stamp.Millisecond
	}
	// As in Redis, a time is valid only if its milliseconds fit in 64 bits.
	if n, ok := resp.ParseInt(args[2]); ok && n <= 0 && n >= math.MinInt64/int64(unit/stamp.Millisecond) {
		return lifetimeOver, nil
	}
	return newLifetime(args[2], unit, strings.HasSuffix(name, "AT"), args[0])
}

// retime gives a key's value a lifetime, and calls then with what it was before. A value
// over maxValue is left out of that.
func (c *plainSession) retime(key []byte, life lifetime, maxValue int, then func(*gateway.Result)) error {
	if life.left(c.host.Now()) < 0 {
		return c.readAndDelete(key, maxValue, then)
	}
	r := plain(gateway.Expire, key)
	r.TTL, r.Deadline, r.MaxValue = life.ttl, life.deadline, maxValue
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
	if err == nil {
		err = c.run(func(*request) {}, plain(gateway.Del, key))
	}
	if err == nil {
		then(&r.Results[0])
		r.free()
	}
	return err
}

// changes returns the reply to giving the lifetime to a key as it was found.
func (l lifetime) changes(found, expires bool) int64 {
	if found && (expires || l != lifetime{}) {
		return 1
	}
	return 0
}

func (c *plainSession) expire(args [][]byte) error {
	life, err := parseExpire(args)
	if err != nil {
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
	life, err := parseLifetime(args[0], options)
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
	return c.retime(args[1], life, 0, func(r *gateway.Result) { c.out = appendValues(c.out, c.version, []gateway.Result{*r}) })
}
