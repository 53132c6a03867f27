package main

import (
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transfer"
	"github.com/waypoint-cache/waypoint/internal/transfer/jsonrows"
)

// admitted yields the rows of the input's exports, up to one that could undo a forgotten delete.
// A cluster with no keys takes any: that is a restore, and is meant to bring them all back.
func (c *importCmd) admitted(ctx context.Context, opts transfer.Region, input io.Reader) iter.Seq2[client.Row, error] {
	if c.UndoDeletes {
		return jsonrows.ReadExport(input)
	}
	return func(yield func(client.Row, error) bool) {
		now, err := transfer.ClusterClock(ctx, opts)
		if err != nil {
			yield(client.Row{}, err)
			return
		}
		remembered := transfer.Remembered(now)
		// Later, the import's own rows would count. Only an old export needs the answer.
		inUse, unanswered := c.hasKeys(ctx)
		jsonrows.ReadExportIf(input, func(began time.Time) error {
			doubt := remembered(began)
			if doubt == nil {
				return nil
			}
			if !inUse {
				return unanswered
			}
			return fmt.Errorf("%w; import it into a cluster that has no keys, or accept that with --undo-deletes", doubt)
		})(yield)
	}
}

// hasKeys asks the import's own region, and one of each scope that it is outside.
func (c *importCmd) hasKeys(ctx context.Context) (bool, error) {
	_, m, home, err := c.clientOptions(ctx, c.Region)
	if err != nil {
		return false, err
	}
	asked := []stamp.Region{home}
	for _, scope := range m.Scopes.Current().List {
		for r, region := range m.Regions {
			if region.TakesClients() && scope.Regions.Has(stamp.Region(r)) && !slices.ContainsFunc(asked, scope.Regions.Has) {
				asked = append(asked, stamp.Region(r))
			}
		}
	}
	for _, r := range asked {
		opts, _, _, err := c.clientOptions(ctx, m.Regions[r].Name)
		if err != nil {
			return false, err
		}
		if has, err := transfer.HasKeys(ctx, opts); has || err != nil {
			return has, err
		}
	}
	return false, nil
}
