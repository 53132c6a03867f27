package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
)

type statusCmd struct {
	clusterFlags
	Node  string `arg:"" optional:"" name:"addr" help:"The same as --addr."`
	All   bool   `help:"List every problem, even if that takes more than one screen."`
	JSON  bool   `name:"json" help:"Print JSON, with the lag between all regions and every group."`
	Check bool   `help:"Exit with status 1 unless the cluster is healthy."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	c.Addr = cmp.Or(c.Addr, c.Node)
	s, err := c.survey(ctx)
	if err != nil {
		return err
	}
	overview := s.Overview()
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(overview)
	} else {
		_, err = fmt.Print(overview.Text(c.All))
	}
	if c.Check && len(overview.Problems) > 0 {
		return fmt.Errorf("the cluster is %s", overview.Health())
	}
	return err
}
