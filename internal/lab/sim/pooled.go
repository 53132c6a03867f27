package sim

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A pooled write is never logged, so custody asks of the write that replaced it what it would
// ask of that one. Every other rule still takes it for made: reads owe it, or a higher version.

// loggedValue is an entry that sets a key, as its coordinator logged it.
type loggedValue struct {
	number  int
	version stamp.Version
	region  int
	// at is when that was, by the world's time. Past covers the entry's stamp and dependencies.
	at   stamp.Time
	past stamp.Vector
}

func (c *custody) noteCoordinated(at journalled, e *mvcc.Entry, value []byte) {
	if n, err := numberIn(value); err == nil && e.Safe == 0 && e.Flags == 0 && len(e.History) == 0 {
		logged := loggedValue{number: n, version: e.Version, region: at.m.region, at: at.m.w.now, past: e.Deps}
		logged.past.Raise(e.Origin, e.From)
		c.values[string(e.Key)] = append(c.values[string(e.Key)], logged)
	}
}

// standingFor returns the write that must be secure once a call has acknowledged wr. That is wr, unless
// the call is a Set and a higher value of its key was logged in its region while it was under way.
// The call's token must then cover that entry and all that it depends on, so that its session,
// and each that follows, is shown nothing lower anywhere.
func (w *world) standingFor(c *call, wr *write) *write {
	if c.op.Kind != gateway.Set || c.op.FixedVersion || c.op.Revision != 0 || w.isSecure(wr) {
		return wr
	}
	past := c.op.Token.Past()
	for _, v := range w.custody.values[string(w.keys[wr.Key].name)] {
		if c.op.Version().Less(v.version) && v.region == c.m.region && v.at >= c.start && past.Covers(&v.past) && w.isSecure(w.writes[v.number]) {
			w.count("writes acknowledged by a higher version")
			return w.writes[v.number]
		}
	}
	return wr
}
