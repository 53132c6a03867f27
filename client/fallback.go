package client

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// fallbackLog counts the rows that callers were given and that the cache did not take.
type fallbackLog struct {
	count    atomic.Uint64
	nextWarn atomic.Int64 // an instant
}

// needsCache reports whether the session's past may have a value that no database could give. A mark
// stands for writes of which nothing is known.
func (c *Client) needsCache(s *Session) bool {
	past := s.state()
	return len(c.ownMarks(past.marks)) > 0 || c.hasValues(past.text)
}

// hasValues leaves out the tokens that are known to be of other clusters.
func (c *Client) hasValues(text string) bool {
	own := c.markedCluster()
	if !c.opts.SeveralClusters || own == 0 {
		return token.HasValues(text)
	}
	for part := range strings.SplitSeq(text, ".") {
		if t, err := token.Parse([]byte(part)); err == nil && t.Values && t.Cluster == own {
			return true
		}
	}
	return false
}

// giveUncached gives a slot its loaded row. It tells the operator, and the session, for
// which the cache may hold an older one.
func (c *Client) giveUncached(ctx context.Context, s *slot, cause error) {
	s.value = s.row.Value
	if keyspace.OfGroup([]byte(s.key)) {
		return
	}
	markBypassed(ctx, s.key)
	f := &c.counters.fallbacks
	total, now := f.count.Add(1), c.clock.now()
	if due := f.nextWarn.Load(); int64(now) >= due && f.nextWarn.CompareAndSwap(due, int64(now+warnEvery)) {
		if errors.Is(cause, ErrNoPerm) {
			cause = ErrNoPerm // the server's text quotes the key
		}
		slog.WarnContext(ctx, "waypoint: rows are coming from the database without being cached", "total", total, "cause", cause)
	}
}

// markBypassed tells the session that it has the database's word on a key, be that a row or
// the lack of one, which the cache does not have.
func markBypassed(ctx context.Context, key string) {
	if session, err := SessionFrom(ctx); err == nil && !keyspace.OfGroup([]byte(key)) {
		session.mu.Lock()
		defer session.mu.Unlock()
		session.bypasses++
		_ = session.mergeLocked("", token.BypassOf([]byte(key))) // it fails only if the session's own token is damaged
	}
}
