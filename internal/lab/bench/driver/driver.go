// Package driver lets the benchmark reach Waypoint, or Valkey Cluster for
// comparison, through one small interface.
package driver

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// NewToken starts a session. Tokens joined with "." count as their merge.
const NewToken = "new"

var (
	// ErrRefused marks an answer that asks the caller to try again.
	ErrRefused = errors.New("refused")
	// ErrTurnedAway marks the refusal of a session's first call for overload. It is final.
	ErrTurnedAway = client.ErrTurnedAway
	// ErrFinal marks an answer that trying again would not change.
	ErrFinal = errors.New("failed for good")
)

// Access is what a secured cluster asks of clients. The zero value is nothing.
type Access struct {
	TLS      *tls.Config
	Password string
}

// Line returns a Line to the server at addr.
func (a Access) Line(addr string) *Line { return &Line{Access: a, Addr: addr} }

// Session is what a call takes and updates.
type Session struct {
	Token string
	// Refusals counts those that a client met and retried by itself.
	Refusals int
	// TokenWait and Resent are those of the last call that was Traced.
	TokenWait time.Duration
	Resent    int

	// The Go client's session and a context that carries it, used again by each call.
	client  client.Session
	carrier context.Context
	base    context.Context // what carrier was made from
}

// NewSession has seen nothing.
func NewSession() *Session { return &Session{Token: NewToken} }

// Cache is a way into a cluster. It is safe for concurrent use, and gives up on
// a silent server even if the context never ends. It keeps no key or value.
type Cache interface {
	// Name says which server or region it enters through.
	Name() string
	// Get returns a value or nil for each key, from one snapshot if asked.
	Get(ctx context.Context, s *Session, keys []string, snapshot bool) ([][]byte, error)
	// Put sets key, or deletes it if value is nil, and returns once two copies
	// hold the write. A ttl of 0 is none. After an error, it may still land.
	Put(ctx context.Context, s *Session, key string, value []byte, ttl time.Duration) error
}

// Driver opens ways into one cluster.
type Driver interface {
	// Names gives the store and the kind of client, for the report.
	Names() (store, client string)
	// Snapshots reports whether the store can read several keys as a snapshot.
	Snapshots() bool
	// Connect returns the ways in for a client near the given nodes, which are
	// all of one region.
	Connect(near []clusterfile.Node) ([]Cache, error)
	// Counts returns what Waypoint's Go client has counted, if that is in use.
	Counts() report.Client
	// Close closes them.
	Close()
}
