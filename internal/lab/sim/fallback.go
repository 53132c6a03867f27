package sim

import "github.com/waypoint-cache/waypoint/internal/shared/token"

// judgeFallback asks of a new token what a client does when the cache is silent. If the client
// would turn to the database, the session's past must have no value.
func (w *world) judgeFallback(c *call) {
	if token.HasValues(c.session.token) {
		return
	}
	w.count("tokens that allow a fallback")
	for n := range c.session.past.Writes.Without(w.atRisk).All() {
		if wr := w.writes[n]; !wr.Delete && wr.Fill == nil && wr.Revision == 0 {
			w.failf("hidden by a fallback: %v gave a token that allows one, with w%d in its past", c, n)
		}
	}
}
