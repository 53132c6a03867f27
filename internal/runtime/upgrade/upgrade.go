package upgrade

import (
	"log/slog"
	"path/filepath"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/storage/wal"
)

// Journal converts the journal in dir, if an earlier release wrote it. Call it before wal.Open.
// After an error nothing is lost, and it can be called again; see wal.Convert.
func Journal(dir string, cluster *topology.Map, log *slog.Logger) error {
	return convert(dir, sharedMemoryDir(), cluster, log)
}

func convert(dir, shared string, cluster *topology.Map, log *slog.Logger) error {
	if needs, _, err := wal.Outdated(dir); !needs {
		return err
	}
	absolute, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	began, left := time.Now(), &leftovers{shared: shared, dir: absolute}
	log.Info("converting the journal of an earlier release", "bytes", wal.Size(dir))
	problem, err := wal.Convert(dir, struct {
		*leftovers
		*Batches
	}{left, NewBatches(cluster)})
	if err != nil {
		return err
	}
	left.remove()
	if problem != "" {
		log.Warn("the journal was not as it was left", "problem", problem)
	}
	log.Info("journal converted", "bytes", wal.Size(dir), "took", time.Since(began).Round(time.Millisecond))
	return nil
}
