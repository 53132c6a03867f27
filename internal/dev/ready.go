package dev

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

// WaitReady returns once the named nodes serve, or without names, all that are
// running. It gives up if one of them has crashed.
func (c *Cluster) WaitReady(ctx context.Context, names ...string) error {
	var pending []*member
	for _, name := range names {
		i, err := c.findNode(name)
		if err != nil {
			return err
		}
		pending = append(pending, c.members[i])
	}
	if len(names) == 0 {
		pending = slices.Clone(c.members)
	}
	report := time.NewTicker(5 * time.Second)
	defer report.Stop()
	for len(pending) > 0 {
		for _, m := range pending {
			if _, crash := m.state(); crash != nil {
				return crash
			}
		}
		node, _ := pending[0].state()
		if len(names) == 0 && node.State != clusterfile.Running || c.serves(ctx, node) {
			pending = pending[1:]
			continue
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s does not serve yet (see %s): %w", node.Name, c.LogPath(node.Name), ctx.Err())
		case <-report.C:
			c.options.Log.Info("waiting for a node to serve", "node", node.Name, "log", c.LogPath(node.Name))
		case <-time.After(2 * pollEvery):
		}
	}
	return nil
}

// serves asks more of a cluster that is starting, since faults would otherwise
// meet one that is half made.
func (c *Cluster) serves(ctx context.Context, node clusterfile.Node) bool {
	c.mu.Lock()
	started := c.published
	c.mu.Unlock()
	if started {
		return c.asker.Probe(ctx, node.HTTP, survey.ReadyPath) == nil
	}
	return c.asker.Joined(ctx, node.HTTP, node.Region, c.plan.Regions()) == nil
}
