package host

import (
	"context"
	"runtime"
	"time"
)

// shareCores tells those who pace repair what the node can count on. It needs the lock.
func (h *Host) shareCores() {
	cores := float64(runtime.NumCPU()) / float64(h.mesh.Nodes())
	h.node.SetCores(cores)
	h.mesh.SetCores(cores)
}

// LoadRest is that of the node.
func (h *Host) LoadRest(writes int) time.Duration {
	h.lock()
	defer h.mu.Unlock()
	if h.stopped {
		return 0
	}
	return h.node.LoadRest(writes).Duration()
}

// askForBacklog wakes keepSendingBacklog if it has work. It needs the lock.
func (h *Host) askForBacklog() {
	if !h.stopped && h.node.RepairDue() {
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
				h.node.SendRepair()
				h.askForBacklog()
			})
		})
	}
}
