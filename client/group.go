package client

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Invalidate drops every row of a group, in one write whatever their number. It is
// causal like Del, and beats loads that are under way in any region. Call it once
// the database has committed the change.
func (c *Client) Invalidate(ctx context.Context, group string) error {
	if group == "" {
		return fmt.Errorf("%w: the group's name is empty", ErrInvalid)
	}
	return c.Del(ctx, groupKey(group))
}

// generation is the value of a group's key: "<unix microseconds>-<16 hex digits>:".
// A row of the group is stored behind it, and is a miss under any other. It is only
// ever made by a fill, so it survives only if its miss saw every invalidation. Its
// time is one by which those had been made.
type generation []byte

func groupKey(group string) string { return keyspace.GroupPrefix + group }

func newGeneration(at stamp.Time) generation { return fmt.Appendf(nil, "%d-%016x:", at, rand.Uint64()) }

func (g generation) began() stamp.Time {
	digits, _, _ := bytes.Cut(g, []byte{'-'})
	micros, err := strconv.ParseInt(string(digits), 10, 64)
	if err != nil {
		return stamp.Never
	}
	return stamp.Time(micros)
}

// tag returns a value as it is stored.
func (g generation) tag(value []byte) []byte {
	if g == nil {
		return value
	}
	return slices.Concat([]byte(g), value)
}

func (c *Client) startGeneration(ctx context.Context, group string) (generation, error) {
	return c.GetOrLoad(ctx, groupKey(group), 0, func(context.Context) ([]byte, error) {
		return newGeneration(c.clusterNow()), nil
	})
}

func (c *Client) clusterNow() stamp.Time { return c.clock.clusterTime(time.Now()) }
