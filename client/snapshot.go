package client

import (
	"bytes"
	"context"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// joinViews reads a snapshot across groups in one round trip, with no server
// forwarding. Each group shows its keys at a view of its own, and says how far
// they would have stayed the same. If that covers the past of every value, the
// values are one snapshot. Otherwise it returns none. Spread is false if the keys
// are all in one group, and nothing was asked.
func (c *Client) joinViews(ctx context.Context, keys []string, began instant) (values [][]byte, spread bool, err error) {
	b, err := c.begin(ctx, keys...)
	if err != nil {
		return nil, false, err
	}
	defer b.release()
	b.began = began
	routeOf, groups := make([]*route, 0, 16), make([]*route, 0, 16)
	for _, key := range keys {
		route := b.routes.of(key)
		routeOf = append(routeOf, route)
		if !slices.Contains(groups, route) {
			groups = append(groups, route)
		}
	}
	if len(groups) < 2 || slices.ContainsFunc(keys, b.countRead) {
		return nil, false, nil
	}
	own := make([]string, 0, 16)
	for _, route := range groups {
		own = own[:0]
		for i, key := range keys {
			if routeOf[i] == route {
				own = append(own, key)
			}
		}
		b.addReads("WP.VIEW", route, own, 1+len(own))
	}
	if err := b.exchange(ctx); err != nil || !agree(b.calls) {
		return nil, true, err
	}
	values = make([][]byte, len(keys))
	for g, route := range groups {
		found := b.calls[g].rest[1:]
		for i := range keys {
			if routeOf[i] == route {
				values[i], found = found[0].Text, found[1:]
			}
		}
	}
	return values, true, nil
}

// agree reports whether the replies to WP.VIEW are one snapshot.
func agree(calls []call) bool {
	var views token.Views
	for i := range calls {
		own, _, _ := bytes.Cut(calls[i].head, []byte{'.'}) // other clusters' tokens may follow
		t, err := token.Parse(own)
		if err != nil {
			return false
		}
		until, err := token.Parse(calls[i].rest[0].Text)
		if err != nil {
			return false
		}
		views.Add(&t, &until)
	}
	return views.Agree()
}
