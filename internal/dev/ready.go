package dev

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/topology"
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
		if len(names) == 0 && node.State != clusterfile.Running || c.asker.Probe(ctx, node.HTTP, survey.ReadyPath) == nil && c.knowsAll(ctx, node) {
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

// knowsAll reports whether a node of a cluster that is starting has heard that
// every region is founded. Faults before then would meet a cluster half made.
func (c *Cluster) knowsAll(ctx context.Context, node clusterfile.Node) bool {
	c.mu.Lock()
	started := c.published
	c.mu.Unlock()
	if started {
		return true
	}
	m, err := c.asker.FindMap(ctx, []string{node.HTTP})
	return err == nil && !slices.ContainsFunc(c.plan.Regions(), func(name string) bool {
		return !slices.ContainsFunc(m.Regions[:], func(r *topology.Region) bool { return r != nil && r.Name == name && !r.Founding })
	})
}
