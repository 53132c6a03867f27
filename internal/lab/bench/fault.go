package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/dev"
)

// Fault is a fault to cause during a run, and perhaps to undo.
type Fault struct {
	At, For  time.Duration
	Do, Undo dev.Fault
}

// UnmarshalText reads "at=TIME ACTION [ARGUMENT...] [for DURATION]".
func (f *Fault) UnmarshalText(text []byte) (err error) {
	bad := func(why string) error {
		return fmt.Errorf("%q %s; write it like 'at=20s pause us-east-1 for 2s'", text, why)
	}
	words := strings.Fields(string(text))
	if len(words) < 2 || !strings.HasPrefix(words[0], "at=") {
		return bad("needs a time and an action")
	}
	f.At, err = time.ParseDuration(words[0][len("at="):])
	if err != nil || f.At < 0 {
		return bad("has a bad time")
	}
	words = words[1:]
	if n := len(words); n >= 3 && words[n-2] == "for" {
		f.For, err = time.ParseDuration(words[n-1])
		if err != nil || f.For <= 0 {
			return bad("has a bad duration")
		}
		words = words[:n-2]
	}
	f.Do, err = dev.ParseFault(words)
	if err != nil || f.For == 0 {
		return err
	}
	switch f.Do.Action {
	case "pause", "stutter", "slow":
		f.Undo = dev.Fault{Action: "resume", Targets: f.Do.Targets}
	case "kill":
		f.Undo = dev.Fault{Action: "restart", Targets: f.Do.Targets}
	case "cut", "cut-one-way":
		f.Undo = dev.Fault{Action: "heal"}
	case "skew":
		f.Undo = dev.Fault{Action: "skew", Targets: []string{f.Do.Targets[0], "0"}}
	default:
		return bad("cannot be undone: only a pause, stutter, slow, kill, cut or skew takes 'for'")
	}
	return nil
}

// cause injects f. A fault with a duration is undone even if the run ends first.
func (g *generator) cause(ctx context.Context, f Fault) {
	inject := func(f dev.Fault) {
		if err := dev.Inject(context.WithoutCancel(ctx), filepath.Dir(g.target.Path), f); err != nil {
			g.fail(fmt.Errorf("fault %q: %w", f, err))
		}
	}
	if !sleep(ctx, time.Until(g.meter.start.Add(f.At))) {
		return
	}
	inject(f.Do)
	if f.For > 0 {
		sleep(ctx, f.For)
		inject(f.Undo)
	}
}

// noteOutsideFaults records --fault-at, and the log in which "waypoint fault"
// notes all that it does, this run's own faults included.
func (g *generator) noteOutsideFaults() {
	var faults []report.Fault
	log, _ := os.ReadFile(filepath.Join(filepath.Dir(g.target.Path), "faults.log")) // absent until the first fault
	for line := range bytes.Lines(log) {
		var entry struct {
			Time           time.Time
			Action, Target string
		}
		if json.Unmarshal(line, &entry) == nil {
			faults = append(faults, report.Fault{At: entry.Time.Sub(g.setup.Start).Seconds(), What: strings.TrimSpace(entry.Action + " " + entry.Target)})
		}
	}
	g.meter.edit(func(r *report.Record) {
		r.Faults = faults
		r.AddOutsideFaults(g.cfg.FaultAt)
	})
}
