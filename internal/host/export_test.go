package host

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/disk"
)

func (h *Host) Checkpoint(ctx context.Context) error { return h.checkpoint(ctx) }

func (h *Host) Journal() *disk.Journal { return h.journal }
