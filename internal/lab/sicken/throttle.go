// Package sicken causes the partial faults of a node's process, for "waypoint fault" and
// "waypoint fleet". Each leaves the node up, and answering some of the time or some callers.
package sicken

import (
	"context"
	"syscall"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

// Throttle lets a process run only part of the time, as a CPU quota does.
type Throttle struct{ Still, Running time.Duration }

// Throttles are known by these names. A stutter is too short to count as a pause. A slow
// machine never stands still for long enough to seem silent.
var Throttles = map[string]Throttle{
	"stutter": {Still: 50 * time.Millisecond, Running: 50 * time.Millisecond},
	"slow":    {Still: 3 * time.Millisecond, Running: time.Millisecond},
}

// Run stops and continues a process until ctx ends or a signal fails. It leaves it running.
func (t Throttle) Run(ctx context.Context, send func(syscall.Signal) error) error {
	for ctx.Err() == nil {
		if err := send(syscall.SIGSTOP); err != nil {
			return err
		}
		ctxtime.Sleep(ctx, t.Still)
		if err := send(syscall.SIGCONT); err != nil {
			return err
		}
		ctxtime.Sleep(ctx, t.Running)
	}
	return nil
}
