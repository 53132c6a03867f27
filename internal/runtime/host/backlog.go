package host

import "context"

// keepSendingBacklog sends to the replicas that are behind, as fast as their links
// take it, in turns that give way to other work.
func (h *Host) keepSendingBacklog(ctx context.Context) {
	for {
		select {
		case <-h.backlogged:
		case <-ctx.Done():
			return
		}
		h.mesh.BacklogTurn(func() {
			h.with(func() {
				if h.node.SendBacklog(); h.node.Backlogged() {
					signal(h.backlogged)
				}
			})
		})
	}
}
