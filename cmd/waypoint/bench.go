package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/lab/bench"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/wide"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

type benchCmd struct {
	Run   benchRunCmd   `cmd:"" default:"withargs" help:"Run the booking workload and check every answer (the default)."`
	Peak  benchPeakCmd  `cmd:"" help:"Find the highest rate at which the cluster keeps up."`
	Merge benchMergeCmd `cmd:"" help:"Merge the records of several generators into one report. It fails unless all are there."`
	Wide  benchWideCmd  `cmd:"" help:"Time every command over a range of value sizes, key counts and connections."`
	Echo  benchEchoCmd  `cmd:"" hidden:""`
}

func (benchCmd) Help() string {
	return `With a dev cluster running in D, try "waypoint bench --dir D --duration 10s". "waypoint bench run --help" lists the workload's flags.`
}

type benchCluster struct {
	Dir     string `group:"Cluster" xor:"cluster" placeholder:"D" help:"The directory of a dev cluster (default ${dev_dir})."`
	Cluster string `group:"Cluster" xor:"cluster" placeholder:"FILE" help:"A cluster.json that describes any cluster."`
	KeyDir  string `group:"Cluster" env:"WAYPOINT_KEYS" placeholder:"DIR" help:"For a secured cluster, the directory that 'waypoint keys' made."`
}

func (c benchCluster) open() (t bench.Target, err error) {
	t.Path = cmp.Or(c.Cluster, filepath.Join(cmp.Or(c.Dir, devDir), clusterfile.Name))
	if t.Cluster, err = clusterfile.Read(t.Path); err != nil {
		return t, fmt.Errorf("%w; name a running cluster with --dir or --cluster", err)
	}
	t.Access.TLS, t.Access.Password, err = secure.Credentials(c.KeyDir, secure.ClientPasswordFile)
	t.Line = t.Access.Line
	return t, err
}

type benchOutput struct {
	JSON     bool   `group:"Output" name:"json" help:"Print the report as JSON."`
	Timeline bool   `group:"Output" help:"Begin the text report with a line for every second."`
	Record   string `group:"Output" placeholder:"FILE" help:"Also save the histograms, for 'bench merge'; compressed if FILE ends in .gz."`
}

func (o benchOutput) print(record *report.Record) error {
	summary := record.Summary()
	if o.JSON {
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "  ")
		if err := out.Encode(summary); err != nil {
			return err
		}
	} else {
		fmt.Print(summary.Text(o.Timeline))
	}
	if o.Record == "" {
		return summary.Err()
	}
	return errors.Join(record.Save(o.Record), summary.Err())
}

type benchLoad struct {
	benchCluster
	Store       string `group:"Cluster" enum:"waypoint,valkey,echo" default:"waypoint" help:"What the cluster runs (${enum}). Echo measures the floor: it starts servers that only answer, in place of a stopped cluster's nodes."`
	Routing     string `group:"Cluster" enum:"nearest,direct" default:"nearest" help:"Enter through each hop's nearest server, or go straight to a replica (${enum})."`
	Unpipelined bool   `group:"Cluster" help:"Use a stock client, with one request in flight on each connection."`
	bench.Config
	benchOutput
}

// declareScopes gives each region a scope for its bookings, unless it has one.
func (c *benchLoad) declareScopes(ctx context.Context, t bench.Target) error {
	addrs, err := clusterFlags{Cluster: t.Path}.addrs("")
	if err != nil {
		return err
	}
	a, err := admin.New(addrs, c.KeyDir, os.Stderr)
	for _, region := range t.Cluster.Regions() {
		if err == nil {
			err = a.AddScope(ctx, bench.ScopePrefix(region), []string{region})
		}
	}
	return err
}

func (c *benchLoad) target(ctx context.Context) (bench.Target, error) {
	t, err := c.open()
	if err == nil && c.Scoped && c.Store == "waypoint" && c.Index == 0 {
		err = c.declareScopes(ctx, t)
	}
	t.Dial = func() (driver.Driver, error) {
		switch {
		case c.Store == "valkey":
			return driver.DialValkey(t.Cluster, t.Access, !c.Unpipelined)
		case c.Unpipelined:
			return &driver.Unpipelined{Access: t.Access, Direct: c.Routing == "direct"}, nil
		}
		return &driver.Waypoint{Access: t.Access, Direct: c.Routing == "direct", Trace: c.Trace > 0, Timeout: c.Timeout}, nil
	}
	t.FewThreads = len(c.Generators) > 1 && len(c.Near) > 0 && c.Store != "valkey" && !c.Unpipelined
	switch c.Store {
	case "echo":
		t.StartEcho = func(n clusterfile.Node) (func(), error) { return c.startEcho(t.Path, n) }
	case "waypoint":
		t.DialNearest = func() driver.Driver { return &driver.Waypoint{Access: t.Access, Timeout: c.Timeout} }
	}
	return t, err
}

type benchRunCmd struct {
	benchLoad
	Quiet bool `group:"Output" help:"Show no progress."`
}

func (c *benchRunCmd) Run(ctx context.Context) error {
	target, err := c.target(ctx)
	if err != nil {
		return err
	}
	progress := io.Writer(os.Stderr)
	if c.Quiet {
		progress = io.Discard
	}
	record, err := bench.Run(ctx, c.Config, target, progress)
	if record == nil || err != nil && ctx.Err() == nil {
		return err
	}
	fmt.Fprintln(progress)
	return errors.Join(c.print(record), err) // a run that was interrupted reports what it had
}

type benchPeakCmd struct {
	benchLoad
	Limit time.Duration `default:"100ms" help:"The highest p99 of booking cache time that counts as keeping up."`
}

func (c *benchPeakCmd) Run(ctx context.Context) error {
	target, err := c.target(ctx)
	if err != nil {
		return err
	}
	record, err := bench.FindPeak(ctx, c.Config, target, c.Limit, os.Stderr)
	if err != nil {
		return err
	}
	return c.print(record)
}

type benchMergeCmd struct {
	Files   []string        `arg:"" type:"existingfile" help:"Files written by --record."`
	Region  []string        `help:"Take only the records of these regions' generators."`
	FaultAt []time.Duration `placeholder:"TIME" help:"When, after the start, a fault was caused from outside."`
	benchOutput
}

func (c *benchMergeCmd) Run() error {
	var records []*report.Record
	for _, path := range c.Files {
		record, err := report.Load(path)
		if err != nil {
			return err
		}
		records = append(records, record)
	}
	run, err := report.Merge(records...)
	if err != nil {
		return err
	}
	records = slices.DeleteFunc(records, func(r *report.Record) bool {
		return len(c.Region) > 0 && !slices.ContainsFunc(r.Regions, func(name string) bool { return slices.Contains(c.Region, name) })
	})
	if len(records) == 0 {
		return fmt.Errorf("none of the records is from a generator of %q", c.Region)
	}
	all, err := report.Merge(records...)
	if err != nil {
		return err
	}
	all.AddOutsideFaults(c.FaultAt)
	return errors.Join(c.print(all), run.Whole())
}

type benchWideCmd struct {
	benchCluster
	wide.Config
	JSON bool `name:"json" help:"Print a line of JSON for each case."`
}

func (c *benchWideCmd) Run(ctx context.Context) error {
	t, err := c.open()
	if err != nil {
		return err
	}
	emit := func(r wide.Result) { _ = json.NewEncoder(os.Stdout).Encode(r) }
	if !c.JSON {
		fmt.Println(wide.Header)
		emit = func(r wide.Result) { fmt.Println(r) }
	}
	return wide.Run(ctx, c.Config, t.Cluster.Nodes[0].Addr, t.Access, emit)
}
