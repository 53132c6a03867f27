package client

import (
	"context"
	"time"
)

// Source says which copies of the database a Loader may read.
type Source uint8

const (
	// AnyCopy allows a standby. A Loader gets it only if RowOptions.StandbyLag reports under 30 s.
	AnyCopy Source = iota
	// Primary asks for the row as it is now.
	Primary
)

// Loader reads a row and its revision from the database. A key's revisions are not
// negative, and never go down.
type Loader func(ctx context.Context, from Source) (value []byte, revision int64, err error)

// Loaded is a row that a RowsLoader has read.
type Loaded struct {
	Value    []byte
	Revision int64
}

// RowsLoader reads the rows of some keys, and leaves out the keys that have none.
type RowsLoader func(ctx context.Context, from Source, keys []string) (map[string]Loaded, error)

// valueLoader is what GetOrLoad takes.
type valueLoader func(context.Context) ([]byte, error)

// loader is any of the three. Those of one row are given one key.
type loader interface {
	loadRows(ctx context.Context, from Source, keys []string) (map[string]Loaded, error)
}

func (load RowsLoader) loadRows(ctx context.Context, from Source, keys []string) (map[string]Loaded, error) {
	return load(ctx, from, keys)
}

func (load Loader) loadRows(ctx context.Context, from Source, keys []string) (map[string]Loaded, error) {
	value, revision, err := load(ctx, from)
	return map[string]Loaded{keys[0]: {value, revision}}, err
}

func (load valueLoader) loadRows(ctx context.Context, _ Source, keys []string) (map[string]Loaded, error) {
	value, err := load(ctx)
	return map[string]Loaded{keys[0]: {Value: value}}, err
}

// RowOptions say how GetOrLoadRow and GetOrLoadRows cache a row.
type RowOptions struct {
	// TTL is zero for none.
	TTL time.Duration
	// AbsentTTL, if set, is how long to cache that the primary has no row. Calls that set it then load
	// nothing, and other reads miss. Delete the key after an insert, as after any other commit.
	AbsentTTL time.Duration
	// Group, if set, lets Invalidate drop the row. Every read of the key must then name it.
	// A value from Set is in no group: it is returned, and Invalidate leaves it.
	Group string
	// GroupOf, if set, takes the place of Group. It returns "" for a key with none.
	GroupOf func(key string) string
	// StandbyLag reports how far the loader's slowest standby is behind the primary. It is called after
	// a miss. If it is nil, fails, or reports 30 s or more, the loader is asked for the Primary.
	StandbyLag func(context.Context) (time.Duration, error)
}

// allowsStandby reports whether the cache still knows of every change that a standby may lack.
func (o *RowOptions) allowsStandby(ctx context.Context) bool {
	if o.StandbyLag == nil {
		return false
	}
	lag, err := o.StandbyLag(ctx)
	return err == nil && lag >= 0 && lag < maxReportedLag
}

// GetOrLoad returns the value of key. On a miss it calls load, caches the
// result for ttl and returns it. That fill loses to every write or delete that
// the miss did not see, so a slow load cannot bring back a replaced value. Load must
// read the primary database; to read standbys, use GetOrLoadRow.
//
// Of the callers in a region that miss a key together, one loads it. The others wait for as
// long as it is alive, until their contexts end, or for a minute at most.
//
// An error from load is returned as it is, and nothing is cached. If the cache is
// full, unreachable or not the user's to write, or load takes over a minute, its value is
// returned without being cached. Stats counts that, and the default slog.Logger is warned.
// Either way, no later read-through gives the session an older row. An error may say that
// there is no row, so for a minute that key's loads ask the primary.
//
// A session that has set or read a value, which no database has, loads only after a miss.
// If the cache is unreachable, it waits or fails as Get does.
func (c *Client) GetOrLoad(ctx context.Context, key string, ttl time.Duration, load func(context.Context) ([]byte, error)) ([]byte, error) {
	f := filler{client: c, opts: RowOptions{TTL: ttl}, from: Primary, loader: valueLoader(load)}
	return f.getOne(ctx, key)
}

// GetOrLoadRow is GetOrLoad for a row with a revision, which may come from a standby.
// It neither returns nor caches a row below a revision that the session knows of, by
// DelRow, SetRow or an earlier load. It calls load again with Primary instead, and
// fails with ErrStale if even that row is lower.
func (c *Client) GetOrLoadRow(ctx context.Context, key string, opts RowOptions, load Loader) ([]byte, error) {
	f := filler{client: c, opts: opts, revised: true, loader: load}
	return f.getOne(ctx, key)
}

// GetOrLoadRows is GetOrLoadRow for a page of keys. It reads them in one round trip, and
// calls load once for all the misses. The rows that a standby lacks, or has too old, take
// a second call with Primary. The value of a key with no row is nil, which is cached only with AbsentTTL.
// No later read-through gives the session a row from before it was deleted.
func (c *Client) GetOrLoadRows(ctx context.Context, keys []string, opts RowOptions, load RowsLoader) ([][]byte, error) {
	f := filler{client: c, opts: opts, revised: true, loader: load}
	slots := make(map[string]*slot, len(keys))
	for _, key := range keys {
		if slots[key] == nil {
			slots[key] = f.want(key)
		}
	}
	if err := f.get(ctx); err != nil {
		return nil, err
	}
	values := make([][]byte, len(keys))
	for i, key := range keys {
		values[i] = slots[key].value
	}
	return values, nil
}
