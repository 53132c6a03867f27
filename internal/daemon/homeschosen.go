package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/runtime/upgrade"
)

// briefly is half of the time that a node of a58caa59 gives its successor's check.
const briefly = time.Second

// CheckHomes reads the whole of an earlier release's journal, and says if homes must be chosen before an upgrade.
func CheckHomes(ctx context.Context, cfg Config) error {
	hostname, _ := os.Hostname() // if there is none, --name is asked for
	if err := cfg.complete(hostname); err != nil {
		return err
	}
	cfg.HomesChosen = false
	return cfg.checkHomes(ctx)
}

// checkHomes must come before any change to the directory.
func (c *Config) checkHomes(ctx context.Context) error {
	if c.HomesChosen {
		return nil
	}
	cluster, err := control.CachedMap(filepath.Join(c.Dir, "control"), c.Region, c.Name)
	if err != nil {
		return err
	}
	return upgrade.CheckHomes(ctx, filepath.Join(c.Dir, "journal"), cluster)
}

func (c *Config) checkHomesBriefly() error {
	ctx, cancel := context.WithTimeout(context.Background(), briefly)
	defer cancel()
	err := c.checkHomes(ctx)
	if err != nil && ctx.Err() != nil && (errors.Is(err, upgrade.ErrUnfinished) || errors.Is(err, upgrade.ErrChooseHomes)) {
		return fmt.Errorf("%w. To read all of the journal, run this node's command with --check-homes. If that passes on every node, give them the setting homes-chosen", err)
	}
	return err
}
