package bench

import (
	"context"
	"errors"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// ownNodes returns the nodes that this generator answers for. One generator alone has
// all, since idle regions still receive the writes. Each of several has those it is near.
func (g *generator) ownNodes() []clusterfile.Node {
	if len(g.cfg.Generators) > 1 {
		return g.nodes(g.cfg.Generators[g.cfg.Index].Region, g.cfg.Near)
	}
	return g.target.Cluster.Nodes
}

// startEchoes puts an echo in place of each of this generator's nodes, if the run measures
// the floor. Stop is never nil.
func (g *generator) startEchoes(ctx context.Context) (stop func(), err error) {
	var stops []func()
	stop = func() {
		if len(stops) > 0 && len(g.cfg.Generators) > 1 && g.setup.Seconds > 0 {
			// Other generators may still be finishing their sessions.
			sleep(ctx, time.Until(g.meter.start.Add(g.cfg.Duration+g.cfg.Timeout)))
		}
		for _, stop := range stops {
			stop()
		}
	}
	switch c := &g.cfg; {
	case g.target.StartEcho == nil:
		return stop, nil
	case c.Verify || len(c.Fault) > 0 || c.Crowd.Sessions > 0:
		return stop, errors.New("an echo keeps nothing, so leave out --verify, --fault and --crowd")
	case len(c.Generators) > 1 && len(c.Near) == 0:
		return stop, errors.New("each generator starts the echoes of its own host, so every host needs one, with --near")
	}
	g.cfg.Preload, g.checker.Preloaded, g.checker.Forgetful = 0, 0, true
	for _, n := range g.ownNodes() {
		stopOne, err := g.target.StartEcho(n)
		if err != nil {
			return stop, err
		}
		stops = append(stops, stopOne)
	}
	return stop, nil
}
