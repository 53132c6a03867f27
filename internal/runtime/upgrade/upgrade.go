package upgrade

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"syscall"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
)

// Journal converts the journal in dir, if an earlier release wrote it. Call it before wal.Open.
// It needs free disk for a second copy, and memory for one batch.
func Journal(dir string, cluster *topology.Map, log *slog.Logger) error {
	return convert(dir, sharedMemoryDir(), cluster, log)
}

func convert(dir, shared string, cluster *topology.Map, log *slog.Logger) error {
	if outdated, err := wal.Outdated(dir); !outdated {
		return err
	}
	absolute, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	began, left := time.Now(), &leftovers{shared: shared, dir: absolute}
	log.Info("converting the journal of an earlier release", "bytes", wal.Size(dir))
	found, err := wal.Convert(dir, struct {
		*leftovers
		*Batches
	}{left, NewBatches(cluster)})
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w; nothing is lost, but an upgrade needs room for a second copy of the journal: make room, and start again", err)
	} else if err != nil {
		return err
	}
	left.remove()
	if found.Problem != "" {
		log.Warn("the journal was not as it was left", "problem", found.Problem, "whole", found.Whole)
	}
	log.Info("journal converted", "took", time.Since(began).Round(time.Millisecond))
	return nil
}
