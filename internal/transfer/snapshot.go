package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// ErrNoSnapshot ends an export whose pages can no longer be read as of one moment.
var ErrNoSnapshot = errors.New("the export cannot be finished as one snapshot")

// snapshot is what the reads of one export share.
type snapshot struct {
	mu       sync.Mutex
	verdicts gateway.Verdicts
}

var errTornWrite = errors.New("two replicas differ on whether an atomic write came just before the export")

func (s *snapshot) check(verdicts []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.verdicts.Agree(verdicts) {
		return fmt.Errorf("%w: %w", ErrNoSnapshot, errTornWrite)
	}
	return nil
}

// Freeze returns the region as of one moment after opts.Start. Its replicas keep that moment's versions until
// thaw is called, as long as they have room. Should they give up, reads fail with ErrNoSnapshot.
func Freeze(ctx context.Context, opts Region) (frozen Region, thaw func(), err error) {
	r, command := &region{opts: opts}, []string{"WP.RETAIN", "VERSIONS", opts.Start.String()}
	// A node tells only the replicas that it has links to, and the first call opens the rest.
	if _, err = r.do(ctx, command...); err == nil && ctxtime.Sleep(ctx, retryPause) {
		var view token.Token
		view, err = tokenIn(r.do(ctx, command...))
		opts.Start, opts.snapshot = view, &snapshot{verdicts: gateway.Verdicts{}}
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		r.hangUp()
		return opts, nil, err
	}
	return opts, r.keepRenewing(ctx, command), nil
}

// thawed reports whether a node's replicas have given up a snapshot's versions.
func thawed(err error) bool { return refusedWith(err, gateway.ErrThawed) }
