package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

type tokenCmd struct {
	clusterFlags
	Token string `arg:"" help:"A token, or several joined with dots."`
}

func (*tokenCmd) Help() string {
	return "Given --dir, --cluster or --addr, it also names the regions, and says which servers still lack part of the token's past, or why it gets LOST. " +
		"Without one it asks no cluster."
}

func (c *tokenCmd) Run(ctx context.Context) error {
	t, err := token.Parse([]byte(strings.TrimSpace(c.Token)))
	if err != nil {
		return err
	}
	if c.Dir+c.Cluster+c.Addr == "" || t.Cluster == 0 {
		fmt.Print(survey.ExplainToken(&t, nil))
		return nil
	}
	asker, m, err := c.connect(ctx)
	if err != nil {
		return err
	}
	if t.Cluster != m.Cluster {
		return fmt.Errorf("%w: it is from %08x, and this is %08x", token.ErrForeign, t.Cluster, m.Cluster)
	}
	s := asker.CollectFor(ctx, m, &t)
	fmt.Print(survey.ExplainToken(&t, m), "\n", cmp.Or(s.Verdict(), s.Coverage(&t)))
	return nil
}
