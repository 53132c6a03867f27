package server

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/resp"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// The plain commands on keys, which use the connection's session.

// plain returns a request for run. It points into the input, which stays put
// while run waits.
func plain(kind node.Kind, keys ...[]byte) *request {
	r := newRequest(awaited)
	r.Kind, r.Plain, r.Keys = kind, true, append(r.Keys, keys...)
	return r
}

// run waits for every earlier command, and then runs the requests side by side
// as the session's next step. If none fails, it calls then with each.
func (c *conn) run(then func(*request), all ...*request) (err error) {
	idle := func() bool { return c.pending.n == 0 && !c.backedUp() }
	// Replies that are ready stay back meanwhile, to leave in one write.
	out := c.out
	if c.fresh.n == 0 {
		c.out = nil
	} else {
		out = nil
	}
	if c.submit(); !c.await(idle) {
		return errAbandoned
	}
	for _, r := range all {
		r.Token = c.session
		c.add(r)
	}
	if c.submit(); !c.await(idle) {
		return errAbandoned
	}
	if out != nil {
		c.out = out
	}
	for _, r := range all {
		if err = cmp.Or(err, r.Err); r.Err == nil {
			c.session.Merge(&r.Token)
		}
	}
	for _, r := range all {
		if err == nil {
			then(r)
		}
		clear(r.Keys)
		r.free()
	}
	return err
}

// read calls then with what the keys hold, all from one snapshot.
func (c *conn) read(keys [][]byte, then func([]node.Result)) error {
	if err := checkKeys(keys); err != nil {
		return err
	}
	return c.run(func(r *request) { then(r.Results) }, plain(node.Get, keys...))
}

// readEach is read for keys that need not be of one snapshot. It calls then for
// each stretch of them, until one fails, and returns how many keys are left.
func (c *conn) readEach(keys [][]byte, then func([]node.Result)) (left int, err error) {
	if err = c.read(keys, then); err == nil {
		return 0, nil
	} else if !errors.Is(err, node.ErrTooLarge) {
		return len(keys), err
	}
	left = len(keys)
	for some := range slices.Chunk(keys, windowBytes/keyspace.MaxValueBytes) {
		if err = c.read(some, then); err != nil {
			break
		}
		left -= len(some)
		c.makeRoom()
	}
	return left, err
}

func (c *conn) appendValues(results []node.Result) {
	for i := range results {
		c.out = appendValue(c.out, c.version, &results[i])
	}
}

func (c *conn) get(args [][]byte) error {
	err := checkKeys(args[1:])
	if err == nil {
		c.hold(args[1], nil)
	}
	return err
}

func (c *conn) mget(args [][]byte) error {
	return c.read(args[1:], func(results []node.Result) {
		c.out = resp.AppendArray(c.out, len(results))
		c.appendValues(results)
	})
}

func countFound(results []node.Result) (n int64) {
	for i := range results {
		if results[i].Found {
			n++
		}
	}
	return n
}

func (c *conn) exists(args [][]byte) error {
	var found int64
	_, err := c.readEach(args[1:], func(results []node.Result) { found += countFound(results) })
	if err == nil {
		c.out = resp.AppendInt(c.out, found)
	}
	return err
}

func (c *conn) strlen(args [][]byte) error {
	return c.read(args[1:], func(r []node.Result) { c.out = resp.AppendInt(c.out, int64(len(r[0].Value))) })
}

func (c *conn) keyType(args [][]byte) error {
	return c.read(args[1:], func(r []node.Result) {
		if r[0].Found {
			c.out = resp.AppendSimple(c.out, "string")
		} else {
			c.out = resp.AppendSimple(c.out, "none")
		}
	})
}

func (c *conn) getRange(args [][]byte) error {
	first, ok1 := resp.ParseInt(args[2])
	last, ok2 := resp.ParseInt(args[3])
	if !ok1 || !ok2 {
		return errNotInteger
	}
	return c.read(args[1:2], func(r []node.Result) {
		value, size := r[0].Value, int64(len(r[0].Value))
		index := func(i int64) int64 {
			if i < 0 {
				return max(0, size+i)
			}
			return i
		}
		if from, to := index(first), min(index(last), size-1); from > to || first < 0 && last < first {
			value = nil
		} else {
			value = value[from : to+1]
		}
		c.out = resp.AppendBulk(c.out, value)
	})
}

// expiry makes TTL and its kin, which tell the time left or the deadline.
func expiry(unit stamp.Time, left bool) handler {
	return func(c *conn, args [][]byte) error {
		return c.read(args[1:], func(r []node.Result) {
			at := r[0].Expires
			switch {
			case !r[0].Found:
				at = -2
			case at == 0:
				at = -1
			case left:
				at = (max(0, at-c.host.Now()) + unit/2) / unit
			default:
				at = (at + unit/2) / unit
			}
			c.out = resp.AppendInt(c.out, int64(at))
		})
	}
}

func (c *conn) set(args [][]byte) (err error) {
	var ttl stamp.Time
	for rest := args[3:]; len(rest) > 0; rest = rest[2:] {
		option := bytes.ToUpper(rest[0])
		if slices.Contains([]string{"NX", "XX", "GET", "KEEPTTL", "IFEQ"}, string(option)) {
			return refusal(fmt.Sprintf("SET %s", option), readsThenWrites)
		}
		option, absolute := bytes.CutSuffix(option, []byte("AT"))
		unit := ttlUnit(option)
		if unit == 0 || len(rest) < 2 || len(rest) < len(args)-3 {
			return errSyntax
		}
		if ttl, err = parseTTL(rest[1], unit, args[0]); err != nil {
			return err
		}
		if absolute {
			// What is left of it is good only now.
			c.runHeld()
			defer c.runHeld()
			if ttl -= c.host.Now(); ttl <= 0 {
				ttl = -1
			}
		}
	}
	return c.write(args[1], args[2], ttl)
}

// setWithTTL makes SETEX and PSETEX.
func setWithTTL(unit stamp.Time) handler {
	return func(c *conn, args [][]byte) error {
		ttl, err := parseTTL(args[2], unit, args[0])
		if err != nil {
			return err
		}
		return c.write(args[1], args[3], ttl)
	}
}

// write sets a key. A negative TTL has already passed.
func (c *conn) write(key, value []byte, ttl stamp.Time) error {
	r := plain(node.Del, key)
	if err := checkKeys(r.Keys); err != nil {
		return err
	}
	if ttl >= 0 {
		r.Kind, r.Value, r.TTL = node.Set, value, ttl
	}
	c.hold(key, r)
	return nil
}

func (c *conn) del(args [][]byte) error {
	keys := args[1:]
	if err := checkKeys(keys); err != nil {
		return err
	}
	slices.SortFunc(keys, bytes.Compare)
	var all []*request
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		all = append(all, plain(node.Del, key))
	}
	var deleted int64
	err := c.run(func(r *request) { deleted += countFound(r.Results) }, all...)
	if err == nil {
		c.out = resp.AppendInt(c.out, deleted)
	}
	return err
}
