package host

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// MemoryLimit returns the node's memory limit in bytes.
func (h *Host) MemoryLimit() int64 { return h.memoryLimit.Load() }

// SetMemoryLimit changes it.
func (h *Host) SetMemoryLimit(limit int64) error {
	err := ErrStopped
	h.with(func() {
		if err = h.node.SetMemoryLimit(limit); err == nil {
			h.memoryLimit.Store(limit)
		}
	})
	return err
}

// MostMemory returns the highest limit that the node has arenas for.
func (h *Host) MostMemory() int64 { return max(int64(len(h.arenas))*2*arenaShareBytes, slab.MaxBytes) }

// CapCopies is the node's.
func (h *Host) CapCopies(limit node.CopyCap) { h.with(func() { h.node.CapCopies(limit) }) }

// Copies is the node's.
func (h *Host) Copies() (c node.Copies) {
	h.with(func() { c = h.node.Copies() })
	return c
}

// JournalBytes returns the size of the journal, with its images.
func (h *Host) JournalBytes() int64 { return h.journal.Bytes() + h.images.Bytes() }
