package sim

import "github.com/waypoint-cache/waypoint/internal/protocol/gateway"

// scout starts a session whose token holds nothing but what one read showed it,
// and at once tries that token around the region. A long session's token is soon
// raised so far that it would hide a read that had raised it too little.
func (w *world) scout(m *machine) {
	if w.healed || w.users == nil {
		return
	}
	if w.percent(10) {
		w.scan(m)
	}
	first := &call{m: m, keys: w.someKeys(w.IntN(len(w.keys))), session: newSession(), op: gateway.Op{Plain: w.percent(w.plain)}}
	first.then = func(*call) {
		if first.op.Err != nil || first.session.past.Writes.Len() == 0 {
			return
		}
		for _, other := range w.regions[m.region] {
			if w.percent(70) {
				key := pick(w.dice, first.keys[0], w.IntN(len(w.keys)))
				w.send(&call{m: other, keys: w.someKeys(key), session: first.session}, w.between(0, 100))
			}
		}
	}
	w.sendRead(first, 0)
}

// scoutAround sends scouts to a node that has just begun to serve a replica.
func (w *world) scoutAround(m *machine) {
	for range min(w.scouts, 4) {
		w.after(w.spread(10, 60*ms), func() { w.scout(m) })
	}
}

// someKeys returns the one key, or sometimes several for a snapshot.
func (w *world) someKeys(key int) []int {
	if w.percent(30) {
		return w.Perm(len(w.keys))[:2+w.IntN(min(len(w.keys), 4)-1)]
	}
	return []int{key}
}
