package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/launch"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

// probesAtOnce keeps a large cluster's start from waiting on one slow answer
// after another.
const probesAtOnce = 32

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
	return c.await(ctx, pending, len(names) == 0, c.probe)
}

// found does what "waypoint init" does, for each region. The first founds the cluster, and
// so is the default home.
func (c *Cluster) found(ctx context.Context) error {
	return c.await(ctx, c.members, true, func(ctx context.Context, node clusterfile.Node) error {
		if !c.plan.Founds(node) {
			return nil
		}
		if first, _ := c.members[0].state(); node.Region != first.Region {
			if _, err := c.asker.FindMap(ctx, []string{first.HTTP}); err != nil {
				return err
			}
		}
		return launch.Permit(ctx, node, c.options.Keys)
	})
}

// await tries probe on each of the members, or only on those that run, until it passes.
func (c *Cluster) await(ctx context.Context, pending []*member, onlyRunning bool, probe func(context.Context, clusterfile.Node) error) error {
	report := time.NewTicker(5 * time.Second)
	defer report.Stop()
	probes, probing := errgroup.WithContext(ctx)
	probes.SetLimit(probesAtOnce)
	for _, m := range pending {
		probes.Go(func() error {
			for why := errors.New("it was not asked"); ; {
				if err := firstCrash(pending); err != nil {
					return err
				}
				node, _ := m.state()
				if onlyRunning && node.State != clusterfile.Running {
					return nil
				}
				if err := probe(probing, node); err == nil {
					return nil
				} else if probing.Err() == nil {
					why = err
				}
				select {
				case <-probing.Done():
					return fmt.Errorf("%w: %s does not serve yet (%w); %s", probing.Err(), node.Name, why, launch.LastWords(c.LogPath(node.Name)))
				case <-report.C:
					c.options.Log.Info("waiting for a node to serve", "node", node.Name, "why", why, "log", c.LogPath(node.Name))
				case <-time.After(time.Duration(1+min(len(pending), probesAtOnce)/2) * pollEvery):
				}
			}
		})
	}
	return cmp.Or(probes.Wait(), firstCrash(pending))
}

func firstCrash(members []*member) error {
	for _, m := range members {
		if _, crash := m.state(); crash != nil {
			return crash
		}
	}
	return nil
}

// probe says why a node does not serve. It asks more of a cluster that is
// starting, since faults would otherwise meet one that is half made.
func (c *Cluster) probe(ctx context.Context, node clusterfile.Node) error {
	c.mu.Lock()
	started := c.published
	c.mu.Unlock()
	if started {
		return c.asker.Probe(ctx, node.HTTP, survey.ReadyPath)
	}
	return c.asker.Joined(ctx, node.HTTP, node.Region, c.plan.Regions())
}
