package host

import "context"

// askForBacklog wakes keepSendingBacklog if it has work. It needs the lock.
func (h *Host) askForBacklog() {
	if !h.stopped && h.node.Backlogged() {
		signal(h.backlogged)
	}
}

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
				h.node.SendBacklog()
				h.askForBacklog()
			})
		})
	}
}
