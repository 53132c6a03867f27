package server

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// What differs between homed and free keys; see topology.Mode. The node judges each call by its own table,
// so one that is a little older here only costs a refusal or some speed.

func (c *pipeline) isHomed(key []byte) bool {
	m := c.host.Map()
	return m.Scopes.IsHomed(key, m)
}

// homesOf returns the regions that are the homes of some keys. One atomic write can have only one.
func (c *pipeline) homesOf(keys [][]byte) (homes topology.RegionSet) {
	if table := c.host.Map().Scopes; table.HasHomes() {
		for _, key := range keys {
			if r, homed := table.WrittenIn(key); homed {
				homes |= 1 << r
			}
		}
	}
	return homes
}

// writeAroundDelete reports whether a run of writes has just one DEL, of homed keys, and if so makes that by itself.
// Only then is its count exact. Several would take four rounds each, since they must become visible in order.
func (c *plainSession) writeAroundDelete() bool {
	whole := c.held
	deletes := func(q queued) bool { return q.verb == delVerb }
	at := slices.IndexFunc(whole.writes, deletes)
	if at < 0 || slices.ContainsFunc(whole.writes[at+1:], deletes) || !slices.ContainsFunc(keysOf(whole.writes[at].changes), c.isHomed) {
		return false
	}
	end := at + 1
	for end < len(whole.writes) && whole.writes[end].verb == expireVerb { // these are of its key
		end++
	}
	c.held = whole.writesIn(0, at)
	c.runHeld()
	c.held = whole.writesIn(at, end)
	c.writeInTurn(false, nil, nil)
	c.held = whole.writesIn(end, len(whole.writes))
	c.runHeld()
	c.held = whole
	return true
}

// writesIn returns a copy of a part of a run of writes.
func (h *held) writesIn(from, to int) held {
	part := held{writes: slices.Clone(h.writes[from:to]), commands: h.commands[from:to]}
	for i := from; i < to; i++ {
		first, end := h.span(i)
		part.keys = append(part.keys, h.keys[first:end]...)
		part.ends, part.bytes = append(part.ends, len(part.keys)), part.bytes+h.writes[i].size()
	}
	return part
}

// retimesFreeKey reports whether WP.DO's command only changes the TTL of a free key, and makes an ordinary change of r if so.
func (c *conn) retimesFreeKey(r *request, key, name []byte, args [][]byte) (bool, error) {
	expires := is(name, "PEXPIRE") || is(name, "EXPIRE") || is(name, "PEXPIREAT") || is(name, "EXPIREAT")
	if changesTTL := expires && len(args) == 1 || is(name, "PERSIST") && len(args) == 0; !changesTTL || c.isHomed(key) {
		return false, nil
	}
	life, err := parseExpire(append([][]byte{name, key}, args...))
	r.TTL, r.Deadline, r.MaxValue, r.form.style = life.TTL, life.Deadline, 1, asRetimed
	if life == (keycmd.Lifetime{}) {
		r.form.style = asPersisted
	}
	return true, err
}
