package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev"
	"github.com/waypoint-cache/waypoint/internal/lab/launch"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

// The jobs that add nodes. Those are no part of the dev cluster, so no delay lies between them and it.

// addNode starts one, which lasts until the rig closes.
func (r *rig) addNode(region, zone string, flags ...string) (clusterfile.Node, error) {
	const portsAway = 100
	addr := func(i int) string { return fmt.Sprint("127.0.0.1:", *port+portsAway+3*len(r.added)+i) }
	n := clusterfile.Node{Name: fmt.Sprint("added-", len(r.added)+1), Region: region, Zone: zone, Addr: addr(0), Peer: addr(1), HTTP: addr(2)}
	n.Dir = filepath.Join(r.Dir(), n.Name)
	share, err := launch.ShareOfMachine(len(r.File().Nodes))
	if err != nil {
		return n, err
	}
	cmd, log, err := share.Command(*program, r.LogPath(n.Name), "serve", n, append(flags, serveArgs()...))
	if err != nil {
		return n, err
	}
	defer log.Close()
	cmd.SysProcAttr = dev.ChildAttributes()
	if err := cmd.Start(); err != nil {
		return n, err
	}
	r.added, r.processes = append(r.added, n), append(r.processes, cmd)
	return n, nil
}

func (r *rig) stopAdded() {
	for _, cmd := range r.processes {
		_ = cmd.Process.Kill() // it may have ended already
		_ = cmd.Wait()
	}
}

func (r *rig) awaitReady(ctx context.Context, nodes ...clusterfile.Node) error {
	for _, n := range nodes {
		for report, _ := survey.Plain().Report(ctx, n.HTTP); !report.Ready; report, _ = survey.Plain().Report(ctx, n.HTTP) {
			if err := pause(ctx, pollEvery); err != nil {
				return err
			}
		}
	}
	return nil
}

// addHeir starts a spare in the struck node's zone.
func addHeir(ctx context.Context, r *rig) error {
	nodes := r.File().Nodes
	heir, err := r.addNode(home, nodes[0].Zone, "--join", nodes[1].Peer)
	if r.repaired = heir; err != nil {
		return err
	}
	return r.awaitReady(ctx, heir)
}

const newRegion = "elsewhere"

func startRegion(_ context.Context, r *rig) (err error) {
	join := r.File().Nodes[1].Peer
	for i := 0; i < 3 && err == nil; i++ {
		var n clusterfile.Node
		if n, err = r.addNode(newRegion, fmt.Sprint("zone", i), "--expect", "3", "--join", join); i == 0 {
			join += "," + n.Peer
		}
		r.repaired = n
	}
	return err
}

func addRegion(ctx context.Context, r *rig) error {
	return cmp.Or(command("region", "add", newRegion)(ctx, r), r.awaitReady(ctx, r.added[len(r.added)-3:]...))
}
