package main

import (
	"context"
	"errors"
	"os"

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
		`so restore into a new cluster. One that has forgotten any key refuses the file, unless you give --overwrite. ` +
		`--from works in any cluster, while clients write to the old cache and then to this one. It fails if a counter or collection ` +
		`that they changed here differs from the old cache's. With --overwrite it replaces those, and nothing else.`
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
		return c.load(ctx, func(loader *transfer.Loader, _ transfer.Region) error {
			return loader.Migrate(ctx, c.source(), c.Overwrite)
		})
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
	return c.loadRows(ctx, jsonrows.ReadExport(input), 0, "import into a new cluster")
}
