package server

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// A session's writes become visible in order. They cannot overlap, since each depends on
// the stamp that the one before is acknowledged with. But writes that become visible
// together are in order too, so a long run of SETs is one atomic write.

func (c *conn) runWrites(keys [][]byte, writes []*request) {
	if len(writes) == 1 {
		c.writeInTurn(keys, writes, nil, nil)
		return
	}
	first := plain(node.Outbid, keys...)
	if changes := changesOf(writes); changes != nil {
		first.Kind, first.Changes, first.MaxValue = node.Atomic, changes, 1
	}
	if err := c.step(first); err != nil {
		c.writeInTurn(keys, writes, unansweredAmong(keys, first, err), err)
		return
	}
	if first.Kind == node.Atomic {
		c.confirmWrites(keys, writes)
	} else {
		for _, r := range writes {
			r.Plain = false // the session is now above all that they must beat
		}
		c.writeInTurn(keys, writes, nil, nil)
	}
	first.free()
}

// changesOf returns the writes as one atomic write, or nil if they are better made in turn.
func changesOf(writes []*request) []node.Change {
	if len(writes) < minTogether {
		return nil
	}
	changes, size := make([]node.Change, len(writes)), 0
	for i, r := range writes {
		changes[i] = node.Change{Key: r.Keys[0], Value: r.Value, TTL: r.TTL, Delete: r.Kind == node.Del}
		size += len(r.Keys[0]) + len(r.Value)
	}
	if size > maxTogetherBytes {
		return nil
	}
	return changes
}

func (c *conn) confirmWrites(keys [][]byte, writes []*request) {
	took := c.lap()
	for i, r := range writes {
		c.out = resp.AppendOK(c.out)
		c.ended(r.command, 1, keys[i:i+1], took)
		r.free()
	}
}

// writeInTurn makes each write once the one before has ended. Those that are marked
// as unanswered get the refusal instead.
func (c *conn) writeInTurn(keys [][]byte, writes []*request, unanswered []bool, refusal error) {
	for i, r := range writes {
		cmd, err := r.command, refusal
		if unanswered == nil || !unanswered[i] {
			err = c.run(func(*request) { c.out = resp.AppendOK(c.out) }, r)
		}
		if err != nil {
			c.fail(c.plainWriteFailure(err).Error())
		}
		c.ended(cmd, 1, keys[i:i+1], c.lap())
	}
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
