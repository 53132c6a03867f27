package host

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Judge says where on this node a token can get LOST.
func (h *Host) Judge(t token.Token) (v node.Verdict) {
	h.with(func() { v = h.node.Judge(t) })
	return v
}
