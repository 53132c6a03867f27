package transfer

import (
	"context"
	"errors"
	"fmt"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// syncPatience outlasts one silent node.
const syncPatience = nodeTimeout + nodeTimeout/2

// ErrRegionNeeded refuses an export that may lack some acknowledged writes.
var ErrRegionNeeded = errors.New("not every region answers, so the export could lack its latest writes")

// ExportStart returns a token that covers every write that any region has acknowledged.
//
// A region must be able to save its data while another is cut off or down. ExportStart then calls
// unheard with the reason. Its token covers what this region has acknowledged, and the other regions'
// writes as far as shown. If unheard is nil, it fails with ErrRegionNeeded instead.
func ExportStart(ctx context.Context, opts Region, shown stamp.Vector, unheard func(error)) (token.Token, error) {
	r := &region{opts: opts}
	defer r.hangUp()
	start, failure := tokenIn(r.doWithin(ctx, syncPatience, "WP.SYNC", token.New, "ALL"))
	if failure == nil || final(failure) {
		return start, failure
	}
	if unheard == nil {
		return start, fmt.Errorf("%w: %w", ErrRegionNeeded, failure)
	}
	mark, err := textIn(r.do(ctx, "WP.PIN", token.New))
	if err != nil {
		return start, err
	}
	if start, err = tokenIn(r.do(ctx, "WP.SYNC", mark)); err != nil {
		return start, err
	}
	unheard(failure)
	start.Saw(&shown, shown.Max())
	return start, nil
}

func textIn(reply valkey.ValkeyMessage, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return reply.ToString()
}

func tokenIn(reply valkey.ValkeyMessage, err error) (token.Token, error) {
	text, err := textIn(reply, err)
	if err != nil {
		return token.Token{}, err
	}
	return token.Parse([]byte(text))
}
