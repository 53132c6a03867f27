package gateway

import (
	"errors"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

type decide struct{ basic }

func (c *decide) start(g *Gateway) { g.finish(c.Op, errors.New("ERR this server makes no decisions")) }

func (*decide) next(*Gateway) {}

// Watched returns the condition that the ith key is as this Op found it. It must be a Get for Outlines.
func (op *Op) Watched(i int) *wire.Watch {
	found := &op.Results[i]
	return &wire.Watch{Found: found.Found, Version: found.Version, Retimed: found.retimed, At: op.request.Now}
}
