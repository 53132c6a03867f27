package host

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/disk"
)

func (h *Host) Checkpoint(ctx context.Context) error { return h.checkpoint(ctx) }

func (h *Host) Journal() *disk.Journal { return h.journal }

const MinInFlight = minInFlight

func (h *Host) InFlight() (n int) {
	h.with(func() { n = h.inFlight })
	return n
}
