package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

const (
	peakPrecision = 1.06 // the search stops when the rates that held and failed are this close
	peakStride    = 1.5
	lowestRate    = 500
	minGoodput    = 0.95
)

// FindPeak raises cfg.Rate until the target fails to keep up, or lowers it until
// it does, and then narrows the gap. It ends only at a rate that has failed
// twice. Each rate runs for cfg.Duration. It returns the run at the highest rate
// that held with a booking p99 within limit in most seconds, or the first run
// with a wrong answer.
func FindPeak(ctx context.Context, cfg Config, target Target, limit time.Duration, progress io.Writer) (*report.Record, error) {
	if cfg.Duration == 0 || len(cfg.Generators) > 0 || cfg.Start != 0 {
		return nil, errors.New("a search for the peak takes a --duration, and no --generators or --start")
	}
	if cfg.Seed == 0 {
		cfg.Seed = 1 + uint64(rand.Uint32())
	}
	var (
		best     *report.Record
		held     float64
		failed   = []float64{math.Inf(1)} // falling
		repeated bool
	)
	for cfg.sharesFares = true; ; cfg.Preload = 0 {
		record, err := Run(ctx, cfg, target, io.Discard)
		if err != nil {
			return nil, err
		}
		s := record.Summary()
		if s.Wrong > 0 && !cfg.DropToken {
			return record, nil
		}
		p99, verdict := typicalP99(s), "too much"
		if s.OpsPerSecond >= minGoodput*cfg.Rate && s.ShedBookings+s.TurnedAwayBookings+s.Aborted == 0 && p99 <= limit.Seconds()*1000 {
			best, held, verdict, repeated = record, cfg.Rate, "held", false
		} else {
			failed = append(failed, cfg.Rate)
		}
		fmt.Fprintf(progress, "offered %8.0f  done %8.0f  booking p99 %8.1f ms  %7.0f per server CPU-second  generator %.1f cores  %s\n",
			cfg.Rate, s.OpsPerSecond, p99, s.OpsPerCPUSecond, s.GeneratorCPU/float64(s.Seconds), verdict)
		switch above := failed[len(failed)-1]; {
		case above <= held*peakPrecision && repeated:
			return best, nil
		case above <= held*peakPrecision:
			cfg.Rate, failed, repeated = above, failed[:len(failed)-1], true
		case math.IsInf(above, 1):
			cfg.Rate = math.Round(cfg.Rate * peakStride)
		case best != nil:
			cfg.Rate = math.Round(math.Sqrt(held * above))
		case cfg.Rate > lowestRate:
			cfg.Rate = math.Round(cfg.Rate / peakStride)
		default:
			return nil, fmt.Errorf("no rate down to %.0f kept up with a booking p99 within %v", cfg.Rate, limit)
		}
	}
}

// typicalP99 is the booking p99 of the median second. A queue that grows fails
// it, and one hiccup of the machine does not send the search astray.
func typicalP99(s *report.Summary) float64 {
	var p99s []float64
	for _, m := range s.Timeline {
		p99s = append(p99s, m.BookingP99)
	}
	slices.Sort(p99s)
	return p99s[len(p99s)/2]
}
