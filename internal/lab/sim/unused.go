package sim

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// checkUnused sometimes asks for a ticket as an import of a file does. No key that has been written may get one.
func (c *client) checkUnused(key int) {
	w, m := c.w, c.at
	if !w.percent(10) {
		return
	}
	m.whenRunning(func() {
		acked := w.ackedBeside(m)
		op := &gateway.Op{Kind: gateway.Get, Plain: true, Keys: [][]byte{slices.Clone(w.keys[key].name)}, Load: &wire.LoadOptions{Unused: true}}
		op.Done = func(*gateway.Op) {
			if op.Err != nil || op.Far || op.Results[0].Ticket.Miss == nil {
				return
			}
			w.count("unused keys checked")
			for n := range acked.Without(w.atRisk).All() {
				if w.writes[n].Key == key {
					w.after(0, func() { w.failf("%v takes k%d for unused, after w%d", m, key, n) })
				}
			}
		}
		m.enter()
		m.submit(op)
		m.leave()
	})
}
