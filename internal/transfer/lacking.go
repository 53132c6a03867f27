package transfer

import (
	"cmp"
	"context"
	"iter"

	"github.com/waypoint-cache/waypoint/client"
)

// lackingIn yields the rows whose keys have no value in the region at opts.Addrs, and counts the others.
func lackingIn(ctx context.Context, opts Region, rows iter.Seq2[client.Row, error], others *int) iter.Seq2[client.Row, error] {
	return Rows(func(sink Sink) error {
		r := &region{opts: opts}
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

func (r *region) lacking(ctx context.Context, page []client.Row) (lacking []client.Row, err error) {
	if len(page) == 0 {
		return nil, nil
	}
	keys, has := make([]string, len(page)), map[string]bool{}
	for i := range page {
		keys[i] = page[i].Key
	}
	err = r.dump(ctx, keys, func(found []client.Row) error {
		for i := range found {
			has[found[i].Key] = true
		}
		return nil
	})
	for _, row := range page {
		if !has[row.Key] {
			lacking = append(lacking, row)
		}
	}
	return lacking, err
}
