package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transfer"
	"github.com/waypoint-cache/waypoint/internal/transfer/jsonrows"
)

type importCmd struct {
	File string `arg:"" optional:"" help:"What \"waypoint export\" wrote (default: the standard input)."`
	loadFlags
	UndoDeletes bool `hidden:""`
	sourceFlags
}

func (*importCmd) Help() string {
	return `Each key keeps its deadline, and no value is replaced. A file's rows are taken only for keys that have never been written, ` +
		`so restore into a new cluster. Its decisions then halt until "waypoint home resume". A cluster that has forgotten any key refuses the file, unless you give --overwrite. ` +
		`--from works in any cluster, while clients write to the old cache and then to this one. It then compares the two, and fails ` +
		`with the keys that differ. With --overwrite it gives those the old cache's values, and changes nothing else.`
}

func (c *importCmd) Validate() error {
	switch {
	case c.UndoDeletes:
		return errors.New("--undo-deletes is gone; import into a new cluster with no flag, or give --overwrite, which replaces values too")
	case c.From != "" && c.File != "":
		return errors.New("give a file or --from, not both")
	case c.From == "" && c.Match != "*":
		return errors.New("--match needs --from; to take part of a cluster, give it to the export")
	}
	return nil
}

func (c *importCmd) Run(ctx context.Context) error {
	if c.From != "" {
		return c.load(ctx, func(loader *transfer.Loader, _ transfer.Region) error { return c.migrate(ctx, loader) })
	}
	input := os.Stdin
	if c.File != "" {
		file, err := os.Open(c.File)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	halted := false
	halt := func() error {
		err := c.administer("", func(a *admin.Admin) error { return a.HaltForImport(ctx) })
		halted = err == nil
		return err
	}
	restore := func(loader *transfer.Loader, ctx context.Context, rows iter.Seq2[transfer.Row, error]) error {
		m, _, err := c.layout(ctx)
		if err != nil {
			return err
		}
		return loader.Restore(ctx, m, rows, halt, printDiffering)
	}
	err := c.loadRows(ctx, jsonrows.ReadExport(input), 0, restore, "import into a new cluster")
	if halted {
		fmt.Fprintln(os.Stderr, `decisions are halted, since the file lacks any hold from after its export; once the longest hold has ended, run "waypoint home resume"`)
	}
	return err
}

func printDiffering(key string) { fmt.Fprintf(os.Stderr, "differs: %q\n", key) }

func (c *importCmd) migrate(ctx context.Context, loader *transfer.Loader) error {
	before, evicts, err := c.layout(ctx)
	if err != nil {
		return err
	}
	err = loader.Migrate(ctx, transfer.Migration{
		Source: c.source(), Cluster: before, Overwrite: c.Overwrite, Evicts: evicts, Name: printDiffering,
		Reach: func(r stamp.Region) (transfer.Region, error) {
			opts, _, _, err := c.clientOptions(ctx, before.Regions[r].Name)
			return opts, err
		},
	})
	if err != nil {
		return err
	}
	after, _, err := c.layout(ctx)
	if err == nil && !slices.Equal(transfer.Homes(before), transfer.Homes(after)) {
		return errors.New("some keys' home moved while they were copied; run this again")
	}
	return err
}

// layout returns the map in force, and whether any node of the region evicts.
func (c *importCmd) layout(ctx context.Context) (_ *topology.Map, evicts bool, err error) {
	_, m, r, err := c.clientOptions(ctx, c.Region)
	if err != nil {
		return nil, false, err
	}
	asker, err := survey.WithKeys(c.Keys)
	if err != nil {
		return nil, false, err
	}
	for _, report := range asker.ReportsIn(ctx, m, r) {
		evicts = evicts || report.Evicts
	}
	m, err = asker.MapInForce(ctx, m, r)
	return m, evicts, err
}
