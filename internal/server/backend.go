package server

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/transport/relay"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// Backend runs a Server's calls. Host is one, and describes the methods.
type Backend interface {
	// Calls.
	Submit(calls []*host.Call, more bool) (anyReady bool)
	Spot(key []byte) (usual.Spot, bool)
	LocalRead(read func(*usual.Reader) (more bool))
	Screen() host.Screen
	Lull()
	LoadRest(writes int) time.Duration
	Send(*socket.Conn)

	// Watches, subscriptions and tracking.
	Watch(*host.Watch) error
	Unwatch(*host.Watch)
	Listen([]*feed.Interest, func([]feed.News)) token.Token
	Drop(...*feed.Interest)

	// Tokens and time.
	Admit(*token.Token) error
	Mark() (token.Mark, error)
	Now() stamp.Time
	MonoAgo(time.Duration) stamp.Time

	// Whether it is fit to serve.
	CutOff() bool
	Pauses() uint32
	Resumed() <-chan struct{}
	Stalls() <-chan time.Duration

	// What it tells of itself.
	ID() topology.NodeID
	Map() *topology.Map
	Absent() map[topology.NodeID]bool
	Status() node.Status
	MemoryLimit() int64
	RelayUse() relay.Use
}

// backend returns nil until Attach.
func (s *Server) backend() Backend {
	if b := s.host.Load(); b != nil {
		return *b
	}
	return nil
}
