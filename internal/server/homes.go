package server

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// What differs between homed and free keys; see topology.Mode. The node judges each call by its own table,
// so one that is a little older here only costs a refusal or some speed.

func (c *pipeline) isHomed(key []byte) bool {
	m := c.host.Map()
	return m.Scopes.IsHomed(key, m)
}

// countsInTurn reports whether a run of plain writes has a DEL whose count must be exact. Only a DEL that is made by itself has that.
func (c *plainSession) countsInTurn() bool {
	return len(c.held.writes) < minBulkDeletes && slices.ContainsFunc(c.held.writes, func(q queued) bool {
		return q.verb == delVerb && slices.ContainsFunc(q.changes, func(ch gateway.Change) bool { return c.isHomed(ch.Key) })
	})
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
