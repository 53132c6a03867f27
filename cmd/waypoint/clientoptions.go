package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

// clientOptions says how to reach the client ports of region r of the cluster m. With no name,
// that is the region of the node that the flags name, or if they name none, the first that takes clients.
func (f clusterFlags) clientOptions(ctx context.Context, name string) (opts transfer.Region, m *topology.Map, r stamp.Region, err error) {
	asker, m, err := f.connect(ctx)
	if err == nil && name == "" && f.Addr != "" {
		name, err = asker.RegionAt(ctx, f.nodeAddr(), m)
	}
	if err != nil {
		return opts, m, r, err
	}
	i := slices.IndexFunc(m.Regions[:], func(r *topology.Region) bool {
		return r.TakesClients() && len(r.Nodes) > 0 && (name == "" || name == r.Name)
	})
	if i < 0 {
		return opts, m, r, fmt.Errorf("the cluster has no open region %q", name)
	}
	opts.Routing, opts.Cluster, opts.Number = client.Direct, m.Cluster, stamp.Region(i)
	for _, node := range m.Regions[i].Nodes {
		opts.Addrs = append(opts.Addrs, node.Addr)
	}
	if opts.TLS, opts.Password, err = secure.Credentials(f.Keys, secure.ClientPasswordFile); err != nil {
		err = fmt.Errorf("--keys: %w", err)
	}
	if opts.TLS != nil && takesPlainClients(asker.ReportsIn(ctx, m, stamp.Region(i))) {
		opts.TLS = nil
	}
	return opts, m, stamp.Region(i), err
}

// takesPlainClients reports whether every node that answered says so, as it does over TLS.
func takesPlainClients(reports map[topology.NodeID]*survey.Report) bool {
	for _, report := range reports {
		if !report.PlainClients {
			return false
		}
	}
	return len(reports) > 0
}
