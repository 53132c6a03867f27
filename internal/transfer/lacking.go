package transfer

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/client"
)

// lackingIn yields the rows whose keys have no value in the region at opts.Addrs, and counts the others.
func lackingIn(ctx context.Context, opts Region, rows iter.Seq2[client.Row, error], others *int) iter.Seq2[client.Row, error] {
	return Rows(func(sink Sink) error {
		r := holders{opts, map[string]*region{}}
		defer r.hangUp()
		var page []client.Row
		size := 0
		flush := func() error {
			lacking, err := r.lacking(ctx, page)
			if err != nil {
				return err
			}
			*others, page, size = *others+len(page)-len(lacking), page[:0], 0
			return sink(lacking)
		}
		for row, err := range rows {
			if err != nil {
				return cmp.Or(flush(), err)
			}
			if page, size = append(page, row), size+len(row.Value); len(page) == dumpKeys || size >= pageBytes {
				if err := flush(); err != nil {
					return err
				}
			}
		}
		return flush()
	})
}

// holders has a connection for each address that a Region's HolderOf has given.
type holders struct {
	opts  Region
	nodes map[string]*region
}

func (h holders) of(key string) *region {
	opts, addr := h.opts, ""
	if opts.Skips != nil && opts.Skips(key) {
		return nil
	}
	if opts.HolderOf != nil {
		addr = opts.HolderOf(key)
		if addr == "" {
			return nil
		}
		opts.Addrs = []string{addr}
	}
	if h.nodes[addr] == nil {
		h.nodes[addr] = &region{opts: opts}
	}
	return h.nodes[addr]
}

// holderIsDown reports whether a key's holder has stopped. It is passed over, like one that was down at the start.
func (r *Region) holderIsDown(err error) bool {
	return r.HolderOf != nil && errors.Is(err, syscall.ECONNREFUSED)
}

func (h holders) hangUp() {
	for _, r := range h.nodes {
		r.hangUp()
	}
}

func (h holders) lacking(ctx context.Context, page []client.Row) (lacking []client.Row, err error) {
	asked := map[*region][]string{}
	for i := range page {
		if r := h.of(page[i].Key); r != nil {
			asked[r] = append(asked[r], page[i].Key)
		}
	}
	var mu sync.Mutex
	has := map[string]bool{}
	group, ctx := errgroup.WithContext(ctx)
	for r, keys := range asked {
		group.Go(func() error {
			err := r.dump(ctx, keys, func(found []client.Row) error {
				mu.Lock()
				defer mu.Unlock()
				for i := range found {
					has[found[i].Key] = true
				}
				return nil
			})
			if h.opts.holderIsDown(err) {
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	for _, row := range page {
		if !has[row.Key] {
			lacking = append(lacking, row)
		}
	}
	return lacking, err
}
