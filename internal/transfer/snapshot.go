package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
)

// ErrNoSnapshot says that an export's pages can no longer be read as of one moment.
var ErrNoSnapshot = errors.New("the export is not one snapshot")

// snapshot is what the reads of one export share.
type snapshot struct {
	// goOn, unless nil, is told once if the snapshot is lost. Later reads then take each key as it is.
	goOn func(why error)
	lost atomic.Bool
	thaw func()

	mu       sync.Mutex
	verdicts gateway.Verdicts
}

var (
	errTornWrite = errors.New("two replicas differ on whether an atomic write came just before it")
	errThawed    = errors.New("more was written meanwhile than replicas have room to keep apart, or they restarted")
)

// holds reports whether reads are still to be of the snapshot. A nil one does not.
func (s *snapshot) holds() bool { return s != nil && !s.lost.Load() }

// lose returns the error that ends the export, or nil if that is to go on.
func (s *snapshot) lose(why error) error {
	why = fmt.Errorf("%w: %w", ErrNoSnapshot, why)
	if s.goOn == nil {
		return why
	}
	if !s.lost.Swap(true) {
		s.thaw()
		s.goOn(why)
	}
	return nil
}

func (s *snapshot) check(verdicts []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.verdicts.Agree(verdicts) {
		return s.lose(errTornWrite)
	}
	return nil
}

// Freeze returns the region as of one moment after opts.Start. Its replicas keep that moment's versions until thaw is called,
// as long as they have room. Should they give up, goOn is told. If that is nil, reads fail with ErrNoSnapshot.
func Freeze(ctx context.Context, opts Region, goOn func(why error)) (frozen Region, thaw func(), err error) {
	r, command := &region{opts: opts}, []string{"WP.RETAIN", "VERSIONS", opts.Start.String()}
	// A node tells only the replicas that it has links to, and the first call opens the rest.
	if _, err = r.do(ctx, command...); err == nil && ctxtime.Sleep(ctx, retryPause) {
		opts.Start, err = tokenIn(r.do(ctx, command...))
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		r.hangUp()
		return opts, nil, err
	}
	opts.snapshot = &snapshot{goOn: goOn, thaw: r.keepRenewing(ctx, command), verdicts: gateway.Verdicts{}}
	return opts, opts.snapshot.thaw, nil
}

// thawed reports whether a node's replicas have given up a snapshot's versions.
func thawed(err error) bool { return refusedWith(err, gateway.ErrThawed) }
