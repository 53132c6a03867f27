package daemon

import (
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
)

// tune makes all of the changes or none. They last until the node next starts.
func (d *daemon) tune(t control.Tuning) error {
	h := d.host.Load()
	if h == nil {
		return errors.New("it is still starting")
	}
	if c := t.CopyCap; c != nil && *c != 0 && *c != node.CopiesPaused && *c < node.MinCopyCap {
		return fmt.Errorf("--copies: the least is %v a second", Size(node.MinCopyCap))
	}
	if t.MemoryLimit != nil {
		if err := d.limitMemory(h, Size(*t.MemoryLimit)); err != nil {
			return fmt.Errorf("--memory-limit: %w", err)
		}
	}
	if t.CopyCap != nil {
		h.CapCopies(*t.CopyCap)
		d.log.Info("an operator changed the cap on copies", "bytes_per_second", max(*t.CopyCap, 0), "paused", *t.CopyCap == node.CopiesPaused)
	}
	return nil
}

func (d *daemon) limitMemory(h *host.Host, limit Size) error {
	if most := Size(h.MostMemory()); limit < minMemoryLimit || limit > most {
		return fmt.Errorf("%v is not between %v and %v, the most without a restart", limit, minMemoryLimit, most)
	}
	machine, cgroup := availableMemory()
	if fits := memoryLimit(limit, machine, cgroup); fits < limit {
		return fmt.Errorf("its cgroup has room for only %v", fits)
	}
	if err := h.SetMemoryLimit(int64(limit)); err != nil {
		return err
	}
	if d.hooks.Limited != nil {
		d.hooks.Limited(limit)
	}
	d.log.Info("an operator changed the memory limit", "memory_limit", limit.String())
	return nil
}
