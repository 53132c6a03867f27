package feed

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A cursor is a position as clients see it. Its text joins two tokens: one has the view, and the
// other only a time, which is Swept. So a cursor is itself a token, and a read with it reflects every
// change that came before it.
type cursor struct {
	view  token.Token
	swept stamp.Time
}

var errCursor = fmt.Errorf("%w the cursor is damaged; pass one from a progress event as it came", gateway.ErrBadToken)

func parseCursor(text []byte) (cursor, error) {
	first, second, _ := bytes.Cut(text, []byte("."))
	view, err := token.Parse(first)
	swept, sweptErr := token.Parse(second)
	if errors.Join(err, sweptErr) != nil || view.Cluster == 0 || swept.Cluster != view.Cluster || swept.Past() != (stamp.Vector{}) {
		return cursor{}, errCursor
	}
	return cursor{view, swept.Now}, nil
}

func (f *Feed) cursorAt(at *wire.Position) string {
	view, swept := f.gateway.TokenAt(at.View), f.gateway.TokenAt(stamp.Vector{})
	swept.Now = at.Swept
	return string(swept.Append(append(view.Append(nil), '.')))
}
