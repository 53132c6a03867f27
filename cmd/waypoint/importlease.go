package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

// leaseTrip is the longest way to another region, and leasePatience how long an import waits to hear from each.
const leaseTrip, leasePatience = 250 * time.Millisecond, 4 * time.Second

// awaitRegions returns once every region has been in touch since the import took its lease.
// One that lacks the lease keeps no record of a TTL that is given to a key whose row is yet to come.
func (c *importCmd) awaitRegions(ctx context.Context, opts transfer.Region) error {
	if c.UndoDeletes {
		return nil
	}
	leased, err := transfer.RetainOnce(ctx, opts)
	if err != nil {
		return err
	}
	for giveUp := time.Now().Add(leasePatience); ; {
		last := time.Now().After(giveUp)
		s, err := c.survey(ctx)
		if err != nil {
			return err
		}
		silent, hearer := partedSince(s, opts.Number, stamp.Time(leased.Add(leaseTrip).UnixMicro()))
		if silent == nil {
			return nil
		}
		if last || !ctxtime.Sleep(ctx, leaseTrip) {
			return fmt.Errorf("%s is out of touch with %s, so keys that expire there meanwhile would come back; "+
				"wait for it, or accept that with --undo-deletes", silent.Name, hearer.Name)
		}
	}
}

// partedSince returns two regions between which the lease may not have passed, or nil. A scope that
// the writing region is outside of gets it in one of its regions, which alone can tell the others.
func partedSince(s *survey.Survey, writing stamp.Region, at stamp.Time) (silent, hearer *topology.Region) {
	for _, set := range s.Map.Scopes.InUse() {
		for r := range s.Map.LiveIn(set) {
			if hearer = s.Map.Regions[r]; set.Has(writing) && r != writing || !hearer.TakesClients() {
				continue
			}
			if silent = unheardSince(s, hearer, set, at); silent != nil {
				return silent, hearer
			}
		}
	}
	return nil, nil
}

// unheardSince returns an open region of a set whose writes up to a time no node of another has, or nil.
func unheardSince(s *survey.Survey, hearer *topology.Region, set topology.RegionSet, at stamp.Time) *topology.Region {
	for r, region := range s.Map.Regions {
		if !region.TakesClients() || region == hearer || !set.Has(stamp.Region(r)) {
			continue
		}
		lags := func(held node.ReplicaStatus) bool { return held.Watermark[r] < at }
		if !slices.ContainsFunc(hearer.Nodes, func(n topology.Node) bool {
			report := s.Reports[n.ID]
			return report != nil && len(report.Replicas) > 0 && !slices.ContainsFunc(report.Replicas, lags)
		}) {
			return region
		}
	}
	return nil
}
