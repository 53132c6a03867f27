package server

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// multi is an open transaction. Its sets and deletes become one atomic write, and so do
// its expiries. That of a key which it does not write repeats the key's value. If one atomic
// write cannot take those values or their scopes, the transaction is refused.
// A transaction that only reads is one snapshot. Any other must be a decision, and so keep to one hash tag.
type multi struct {
	queue       []queued
	keys, bytes int
	// decides says that it must run as oneTag has it.
	decides bool
	oneTag  oneTag
	// publishes says that it has messages, which oneTag leaves out.
	publishes bool
	// spoilt says that a command was refused, so that EXEC must do nothing.
	spoilt bool
}

// held returns about how much memory a transaction takes, or zero if it is trivial or nil.
func (m *multi) held() int {
	const bytesPerKey = 128
	if m == nil {
		return 0
	}
	if bytes := m.bytes + m.oneTag.bytes + m.keys*bytesPerKey; bytes > trivialBytes {
		return bytes
	}
	return 0
}

// queued is a command of a run of writes, or of a transaction. There it owns its bytes.
type queued struct {
	verb verb
	// changes has its keys, and for a set their values. In place of a value, a read has its encoded command.
	changes []gateway.Change
	life    keycmd.Lifetime
}

type verb uint8

const (
	setVerb verb = iota
	delVerb
	expireVerb
	existsVerb
	readVerb
	decideVerb
)

func (v verb) onlyReads() bool { return v == existsVerb || v == readVerb }

var (
	errNestedMulti    = errors.New("ERR MULTI calls can not be nested")
	errAborted        = errors.New("EXECABORT Transaction discarded because of previous errors.") //nolint:staticcheck,revive // clients match Redis's words
	errRetimesDecided = errors.New("ERR a transaction across hash tags cannot change the TTL of a decided value; nothing was written")
	errLongMulti      = fmt.Errorf("ERR a transaction takes up to %d keys and %d bytes", keyspace.MaxKeysPerGet, keyspace.MaxValueBytes)
	errLargeExpiries  = fmt.Errorf("ERR with the values whose TTLs it changes, this transaction is over the limit of %d bytes; "+
		"nothing was written, so split it, or send it as a pipeline without MULTI", keyspace.MaxValueBytes)
)

func (c *plainSession) openMulti([][]byte) error {
	if c.multi != nil {
		return errNestedMulti
	}
	c.say("+OK\r\n")
	c.multi = new(multi)
	if w := c.watched; w != nil {
		c.multi.decides, c.multi.oneTag = true, oneTag{keys: slices.Clip(w.keys), obstacle: w.failure}
	}
	return nil
}

func (c *plainSession) discard([][]byte) error {
	if c.multi == nil {
		return errors.New("ERR DISCARD without MULTI")
	}
	c.multi, c.watched, c.out = nil, nil, resp.AppendOK(c.out)
	return nil
}

// enqueue takes a command in place of its handler, while a transaction is open.
func (c *plainSession) enqueue(cmd *command, args [][]byte) error {
	m := c.multi
	read := cmd.queued
	if cmd.flags&publishes != 0 {
		read = c.queuePublish
	}
	q, err := read(args)
	if err != nil {
		return err
	}
	for i := range q.changes {
		change := &q.changes[i]
		m.keys, m.bytes = m.keys+1, m.bytes+len(change.Key)+len(change.Value)
		if m.keys > keyspace.MaxKeysPerGet || m.bytes > keyspace.MaxValueBytes {
			return errLongMulti
		}
		change.Key, change.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
	}
	if err := checkKeys(keysOf(q.changes)); err != nil {
		return err
	}
	if q.publishes() {
		m.publishes = true
	} else {
		m.oneTag.add(keysOf(q.changes), func() ([]byte, error) { return c.server.encodeAny(args) })
	}
	m.decides = m.decides || q.verb == decideVerb || len(m.queue) > 0 && q.verb.onlyReads() != m.queue[0].verb.onlyReads()
	if m.decides && m.oneTag.obstacle != nil {
		return m.oneTag.obstacle
	}
	m.queue = append(m.queue, q)
	c.say("+QUEUED\r\n")
	return nil
}

// queued reads the command inside MULTI.
func (cmd *command) queued(args [][]byte) (queued, error) {
	if cmd.queue != nil {
		if q, err := cmd.queue(args); !errors.Is(err, errNotBlind) {
			return q, err
		}
	}
	if cmd.flags&countsKeys != 0 && len(cmd.keys(args)) > 0 {
		return queueKeys(decideVerb, cmd.keys(args)), nil
	}
	if keycmd.Find(args[0]) == nil {
		return queued{}, refusal(strings.ToUpper(cmd.name)+" inside MULTI", onlyKeyCommands)
	}
	encoded, err := encodePlain(args)
	if err != nil {
		return queued{}, err
	}
	keys, err := keysNamed(args[1], encoded)
	q := queueKeys(readVerb, keys)
	if q.changes[0].Value = encoded; keycmd.Writes(encoded) {
		q.verb = decideVerb
	}
	return q, err
}

func changesNaming(keys [][]byte) []gateway.Change {
	changes := make([]gateway.Change, len(keys))
	for i, key := range keys {
		changes[i].Key = key
	}
	return changes
}

func queueSet(args [][]byte) (queued, error) {
	life, err := parseSetOptions(args)
	return queued{setVerb, []gateway.Change{{Key: args[1], Value: args[2]}}, life}, err
}

func queueSetWithTTL(unit stamp.Time) func(args [][]byte) (queued, error) {
	return func(args [][]byte) (queued, error) {
		ttl, err := parseTTL(args[2], unit, args[0])
		return queued{setVerb, []gateway.Change{{Key: args[1], Value: args[3]}}, keycmd.Lifetime{TTL: ttl}}, err
	}
}

func queuePairs(args [][]byte) (queued, error) {
	changes, err := parsePairs(args)
	return queued{verb: setVerb, changes: changes}, err
}

func queueDel(args [][]byte) (queued, error) { return queueKeys(delVerb, args[1:]), nil }

func queueExists(args [][]byte) (queued, error) { return queueKeys(existsVerb, args[1:]), nil }

func queueExpire(args [][]byte) (queued, error) {
	life, err := parseExpire(args)
	return queued{expireVerb, []gateway.Change{{Key: args[1]}}, life}, err
}

func queueKeys(v verb, keys [][]byte) queued {
	q := queued{verb: v}
	for _, key := range keys {
		q.changes = append(q.changes, gateway.Change{Key: key})
	}
	return q
}

func (c *plainSession) exec([][]byte) error {
	m, w := c.multi, c.watched
	if m == nil {
		return errors.New("ERR EXEC without MULTI")
	}
	c.multi, c.watched = nil, nil
	err := authorizeQueued(c.user.Load(), m.queue)
	onlyReads := !m.decides && len(m.queue) > 0 && m.queue[0].verb.onlyReads()
	if !m.decides && !onlyReads || w != nil || m.publishes {
		c.runHeld()
	}
	switch {
	case m.spoilt, w != nil && w.failure != nil:
		return errAborted
	case err != nil:
		return err
	case m.decides && w == nil && !m.publishes:
		return c.holdTransaction(&m.oneTag)
	case m.decides:
		err = c.execDecision(m, w)
	case onlyReads:
		return c.execReads(m.queue)
	default:
		if err = c.execWrites(m.queue); errors.Is(err, errRetimesDecided) && m.oneTag.obstacle == nil {
			err = c.execDecision(m, nil)
		}
	}
	if err != nil {
		return c.plainWriteFailure(err)
	}
	return nil
}

func (c *plainSession) execWrites(queue []queued) error {
	plan := planWrites(queue, c.host.Now())
	var err error
	loneDelete := len(queue) == 1 && queue[0].verb == delVerb && len(plan.changes) == 1
	if len(plan.changes) == 0 && len(plan.expiries) == 1 || loneDelete {
		plan.counts[0], err = c.write(&queue[0], false)
	} else {
		err = c.execPlan(plan, queue)
	}
	if err != nil {
		return err
	}
	c.out = resp.AppendArray(c.out, len(queue))
	for i := range queue {
		c.answerWrite(&queue[i], plan.counts[i], nil)
	}
	return nil
}

// execPlan reads the values that the plan's expiries apply to, and writes it.
func (c *plainSession) execPlan(plan *writePlan, queue []queued) error {
	// An expiry of a key that is written afterwards leaves nothing but its reply.
	var keys [][]byte
	lives := map[string]keycmd.Lifetime{}
	for _, i := range plan.expiries {
		q := &queue[i]
		if key := q.changes[0].Key; !plan.has(key) {
			keys, lives[string(key)] = append(keys, key), q.life
		} else if err := c.inspect(keysOf(q.changes), func(r []gateway.Result) { plan.pretend(i, q, &r[0]) }); err != nil {
			return err
		}
	}
	if len(keys) == 0 {
		return plan.write(c)
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	return c.withOutlines(keys, func(found []gateway.Result) error {
		if found[0].Found && found[0].Type != table.String {
			return errRetimesDecided
		}
		for _, i := range plan.expiries {
			if at, lone := slices.BinarySearchFunc(keys, queue[i].changes[0].Key, bytes.Compare); lone {
				plan.pretend(i, &queue[i], &found[at])
			}
		}
		for i, key := range keys {
			life := lives[string(key)]
			if change, changes := found[i].Retimed(key, life.TTL, life.Deadline); changes {
				plan.changes = append(plan.changes, change)
			}
		}
		if len(wire.EncodeChanges(plan.changes)) > keyspace.MaxValueBytes {
			return errLargeExpiries
		}
		return plan.write(c)
	})
}

// withOutlines calls then with all that an atomic write needs to change the keys' TTLs.
func (c *plainSession) withOutlines(keys [][]byte, then func([]gateway.Result) error) error {
	r := plain(gateway.Get, keys...)
	r.Outlines = true
	if err := c.step(r); err != nil {
		return err
	}
	if size := r.Withheld; size > keyspace.MaxValueBytes {
		return errLargeExpiries
	} else if size > 0 {
		if err := c.reserve(size); err != nil {
			return err
		}
		defer c.release(size)
		r.free()
		r = plain(gateway.Get, keys...)
		r.Outlines, r.MaxValue, r.Transfer = true, keyspace.MaxValueBytes, size
		if err := c.step(r); err != nil {
			return err
		}
	}
	defer r.free()
	return then(r.Results)
}

func (c *plainSession) answerWrite(q *queued, count int64, err error) {
	switch {
	case err != nil:
		c.fail(c.plainWriteFailure(err).Error())
	case q.publishes():
		c.out = resp.AppendInt(c.out, c.server.audience.count(q.changes[0].Key))
	case q.verb == setVerb:
		c.out = resp.AppendOK(c.out)
	default:
		c.out = resp.AppendInt(c.out, count)
	}
}

func (c *plainSession) execReads(queue []queued) error {
	var keys [][]byte
	for _, q := range queue {
		keys = append(keys, keysOf(q.changes)...)
	}
	switch {
	case !slices.ContainsFunc(queue, func(q queued) bool { return q.verb == readVerb }):
		return c.holdInspection(keys, func(results []gateway.Result) { c.answerQueued(queue, results, keyspace.MaxReadBytes) })
	case c.untracked:
		return refusal("client-side caching", noTracking)
	}
	return c.holdRead(keys, heldRead{transaction: queue})
}
