package main

import (
	"context"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/lab/dev"
)

type faultCmd struct {
	Dir string `placeholder:"D" default:"${dev_dir}" help:"The directory of the dev cluster (default ${dev_dir})."`
	// Passthrough lets an offset begin with a minus sign.
	Words []string `arg:"" passthrough:"partial" name:"fault" help:"An action and its arguments, as above."`
}

func (*faultCmd) Help() string {
	return "The faults are:\n\n" + dev.FaultHelp() + "\nA and B are each a node (us-east-1), a region (us-east), a zone of one region (us-east/a) or of all (a). " +
		"Clients still reach every node. The command returns once the fault is in force, and notes it in D/faults.log."
}

func (c *faultCmd) Run(ctx context.Context) error {
	// Kong passes flags through too, once the action has been named.
	if i := slices.Index(c.Words, "--dir"); i >= 0 && i+1 < len(c.Words) {
		c.Dir = c.Words[i+1]
		c.Words = slices.Delete(c.Words, i, i+2)
	}
	fault, err := dev.ParseFault(c.Words)
	if err != nil {
		return err
	}
	return dev.Inject(ctx, c.Dir, fault)
}
