package server

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A session's writes become visible in order. They cannot overlap, since each depends on
// the stamp that the one before is acknowledged with. But writes that become visible
// together are in order too, so a long run of them is one atomic write.

// holdWrite adds a command to the run. An expiry joins only a write of its own key, since
// any other must find the value that it applies to.
func (c *plainSession) holdWrite(q queued) error {
	keys := keysOf(q.changes)
	if err := checkKeys(keys); err != nil {
		return err
	}
	h, size := &c.held, q.size()
	full := h.goesTogether() && h.bytes+size > maxTogetherBytes
	homes := c.homesOf(keys)
	if full || homes != 0 && h.homes&^homes != 0 || len(h.reads)+len(h.decisions.list) > 0 || len(h.keys)+len(keys) > maxHeldKeys {
		c.runHeld()
	}
	alone := q.verb == expireVerb && (len(h.keys) == 0 || !bytes.Equal(h.keys[len(h.keys)-1], keys[0]))
	if alone {
		c.runHeld()
	}
	c.hold(keys)
	h.writes, h.bytes, h.homes = append(h.writes, q), h.bytes+size, h.homes|homes
	if alone {
		c.runHeld()
	}
	return nil
}

func (c *plainSession) runWrites() {
	h := &c.held
	switch {
	case h.goesTogether():
		if !c.writeAroundDelete() {
			c.writeTogether()
		}
	case len(h.writes) == 1 || slices.ContainsFunc(h.writes, func(q queued) bool { return q.verb != setVerb || len(q.changes) > 1 }):
		c.writeInTurn(false, nil, nil)
	default: // SETs can share their first round
		r := plain(gateway.Outbid, h.keys...)
		err := c.run(func(*request) {}, r)
		c.writeInTurn(err == nil, unansweredAmong(h.keys, r, err), err)
	}
}

// goesTogether reports whether the run's writes are many and small enough to be made as one.
func (h *held) goesTogether() bool {
	return len(h.writes) >= minTogether && h.bytes <= maxTogetherBytes
}

func (q *queued) size() (bytes int) {
	for i := range q.changes {
		bytes += len(q.changes[i].Key) + len(q.changes[i].Value)
	}
	return bytes
}

func (c *plainSession) writeTogether() {
	h := &c.held
	plan := planWrites(h.writes, c.host.Now())
	r := plainAtomic(plan.changes)
	if err := c.run(plan.countDeleted, r); err != nil {
		c.writeInTurn(false, unansweredAmong(h.keys, r, err), err)
		return
	}
	took := c.lap()
	for i := range h.writes {
		first, end := h.span(i)
		c.answerWrite(&h.writes[i], plan.counts[i], nil)
		c.ended(h.commands[i], 1, h.keys[first:end], took)
	}
}

// writeInTurn makes each write of the run once the one before has ended. One with a key
// that is marked as unanswered gets the refusal instead. Outbid says that the session
// is already above all that the writes must beat.
func (c *plainSession) writeInTurn(outbid bool, unanswered []bool, refusal error) {
	h := &c.held
	for i := range h.writes {
		first, end := h.span(i)
		count, err := int64(0), refusal
		if unanswered == nil || !slices.Contains(unanswered[first:end], true) {
			count, err = c.write(&h.writes[i], outbid)
			outbid = outbid && err == nil // after a timeout, the others look at their keys again
		}
		c.answerWrite(&h.writes[i], count, err)
		c.ended(h.commands[i], 1, h.keys[first:end], c.lap())
	}
}

// write makes one command by itself, and returns the number that its reply may need.
func (c *plainSession) write(q *queued, outbid bool) (count int64, err error) {
	key := q.changes[0].Key
	switch {
	case q.verb == expireVerb:
		err = c.retime(key, q.life, 1, 0, func(r *gateway.Result) { count = retimed(q.life, r.Found, r.Expires != 0) })
	case q.verb == delVerb:
		err = c.run(func(r *request) { count += countFound(r.Results) }, deletesOf(keysOf(q.changes))...)
	case len(q.changes) > 1:
		err = c.run(func(*request) {}, plainAtomic(q.changes))
	default:
		r := plain(gateway.Del, key)
		if ttl := c.left(q.life); ttl >= 0 {
			r.Kind, r.Value, r.TTL = gateway.Set, q.changes[0].Value, ttl
		}
		r.Plain = !outbid
		err = c.run(func(*request) {}, r)
	}
	return count, err
}

// left is the lifetime's left, which asks the node for the time only if it must.
func (c *plainSession) left(life keycmd.Lifetime) stamp.Time {
	if life.Deadline == 0 {
		return life.TTL
	}
	return life.Left(c.host.Now())
}

// deletesOf returns a request for each different key, or else for one that is sure to be
// refused. It reorders keys.
func deletesOf(keys [][]byte) (all []*request) {
	if i := slices.IndexFunc(keys, keyspace.Reserved); i >= 0 {
		return []*request{plain(gateway.Del, keys[i])}
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		all = append(all, plain(gateway.Del, key))
	}
	return all
}

// unansweredBy returns which keys of a run share in the refusal of a request for them
// all, or nil if it was not refused. The others can ask for themselves.
func unansweredBy(r *request, err error) []bool {
	switch {
	case err == nil || !r.Ready() || !r.Refused():
		return nil
	case r.MayHaveWritten():
		return slices.Repeat([]bool{true}, len(r.Keys))
	}
	return r.Unanswered()
}

// unansweredAmong is unansweredBy for a run's keys, of which r may have each just once.
func unansweredAmong(keys [][]byte, r *request, err error) (unanswered []bool) {
	own := unansweredBy(r, err)
	for i := 0; own != nil && i < len(keys); i++ {
		unanswered = append(unanswered, own[slices.IndexFunc(r.Keys, func(key []byte) bool { return bytes.Equal(key, keys[i]) })])
	}
	return unanswered
}
