package gateway

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// maxDropped bounds what made-up tokens can add to a request.
const maxDropped = 32

var errManyRestarts = fmt.Errorf("%w the joined tokens are from over %d restarts", ErrBadToken, maxDropped)

// SetDropped has replicas judge the tokens that the Op's own, their merge, does not speak for;
// see token.Dropped. As in any merge, the latest times under each restart stand for the rest.
func (op *Op) SetDropped(parts []token.Token) error {
	var restarts []stamp.Time
	op.dropped = nil
	add := func(restart stamp.Time, times stamp.Vector) {
		at := slices.Index(restarts, restart)
		switch {
		case at >= 0:
			op.dropped[at].Merge(&times)
		case times.Max() != 0:
			restarts, op.dropped = append(restarts, restart), append(op.dropped, times)
		}
	}
	for i := range parts {
		add(parts[i].Restart, parts[i].Past())
		if add(parts[i].Previous, parts[i].Before); len(restarts) > maxDropped {
			return errManyRestarts
		}
	}
	return nil
}
