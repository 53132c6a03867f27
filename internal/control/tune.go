package control

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
)

// Tuning is what an operator can change in a running node. What is nil stays as it is.
type Tuning struct {
	MemoryLimit *int64        `json:"memory_limit,omitempty"`
	CopyCap     *node.CopyCap `json:"copy_cap,omitempty"`
}

func (a *Agent) tune(t Tuning) error {
	if err := a.cfg.Tune(t); err != nil {
		return RefusedError(fmt.Sprintf("%q is unchanged: %v", a.cfg.Self.Name, err))
	}
	if t.MemoryLimit != nil && a.cfg.MemoryLimit != 0 {
		a.tunedLimit.Store(*t.MemoryLimit)
	}
	return nil
}
