package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/runtime/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/token"
)

// Source says which copies of the database a Loader may read.
type Source uint8

const (
	// AnyCopy allows a standby that lags by less than a minute.
	AnyCopy Source = iota
	// Primary asks for the row as it is now.
	Primary
)

// Loader reads a row and its revision from the database. A key's revisions are not
// negative, and never go down.
type Loader func(ctx context.Context, from Source) (value []byte, revision int64, err error)

// RowOptions say how GetOrLoadRow caches a row.
type RowOptions struct {
	// TTL is zero for none.
	TTL time.Duration
	// Group, if set, lets Invalidate drop the row. Every read of the key must then name it.
	Group string
}

const (
	// cachePatience is how long a call that can turn to the database waits for the cache.
	cachePatience = 300 * time.Millisecond
	// loaderPatience is how long it waits for other callers' loads.
	loaderPatience = 2 * time.Second
	// Meanwhile it asks again after pauses that grow from minPoll to maxPoll.
	minPoll, maxPoll = 2 * time.Millisecond, 32 * time.Millisecond
)

// GetOrLoad returns the value of key. On a miss it calls load, caches the
// result for ttl and returns it. That fill loses to every write or delete that
// the miss did not see, so a slow load cannot bring back a replaced value. Load must
// read the primary database; to read standbys, use GetOrLoadRow.
//
// Of the callers in a region that miss a key together, one loads it and the others
// wait. An error from load is returned as it is, and nothing is cached. If load takes
// over a minute, or the cache is full or unreachable, its value is returned without being cached.
func (c *Client) GetOrLoad(ctx context.Context, key string, ttl time.Duration, load func(context.Context) ([]byte, error)) ([]byte, error) {
	f := filler{client: c, key: key, ttl: ttl, from: Primary}
	f.load = func(ctx context.Context, _ Source) ([]byte, int64, error) {
		value, err := load(ctx)
		return value, 0, err
	}
	return f.get(ctx, "")
}

// GetOrLoadRow is GetOrLoad for a row with a revision, which may come from a standby.
// It neither returns nor caches a row below a revision that the session knows of, by
// DelRow, SetRow or an earlier load. It calls load again with Primary instead, and
// fails with ErrStale if even that row is lower.
func (c *Client) GetOrLoadRow(ctx context.Context, key string, opts RowOptions, load Loader) ([]byte, error) {
	f := filler{client: c, key: key, ttl: opts.TTL, load: load, revised: true}
	return f.get(ctx, opts.Group)
}

// filler is one call of GetOrLoad or GetOrLoadRow.
type filler struct {
	client  *Client
	key     string
	ttl     time.Duration
	load    Loader
	revised bool
	from    Source
	// generation is that of the row's group, if it has one.
	generation generation
	// id names the call as the holder of a lease.
	id string
}

func (f *filler) get(ctx context.Context, group string) ([]byte, error) {
	err := checkTTL(f.ttl)
	if err != nil {
		return nil, err
	}
	value, err := f.read(ctx, group)
	var ticket []byte
	// Only WP.LOAD knows which values are too old for a session that has bypassed the cache.
	if session, _ := SessionFrom(ctx); err == nil && (value == nil || token.HasBypass(session.Export())) {
		value, ticket, err = f.awaitTurn(ctx)
	}
	switch {
	case Retryable(err):
		value, _, err = f.load(ctx, Primary)
		if err != nil {
			return nil, err
		}
		return value, f.bypass(ctx)
	case err != nil:
		return nil, err
	case value != nil:
		return value[len(f.generation):], nil
	}
	if bytes.HasPrefix(ticket, []byte{'!'}) {
		f.from = Primary
	}
	value, filled, err := f.loadAndFill(ctx, ticket)
	if !filled {
		f.release(ctx)
	}
	if !filled && err == nil {
		err = f.bypass(ctx)
	}
	return value, err
}

// bypass tells the session that it is given a row which the cache did not take.
func (f *filler) bypass(ctx context.Context) error {
	if keyspace.OfGroup([]byte(f.key)) {
		return nil
	}
	session, _ := SessionFrom(ctx)
	return session.Merge(token.BypassOf([]byte(f.key)))
}

// read returns the stored value, or nil.
func (f *filler) read(ctx context.Context, group string) ([]byte, error) {
	if group == "" {
		values, err := f.client.quickRead(ctx, "WP.GET", f.key)
		if err != nil {
			return nil, err
		}
		return values[0], nil
	}
	values, err := f.client.quickRead(ctx, "WP.MGET", f.key, groupKey(group))
	if err != nil {
		return nil, err
	}
	f.generation = values[1]
	if f.generation == nil {
		f.generation, err = f.client.startGeneration(ctx, group)
	} else if bytes.HasPrefix(values[0], f.generation) {
		return values[0], nil
	}
	if f.generation.began() > f.client.clusterNow()-revisionLife {
		f.from = Primary // a standby may lack the change that ended the last one
	}
	return nil, err
}

// awaitTurn returns the value once another caller has filled it, or else a ticket.
func (f *filler) awaitTurn(ctx context.Context) (value, ticket []byte, err error) {
	f.id = strconv.FormatUint(rand.Uint64(), 36)
	giveUpAt := time.Now().Add(loaderPatience)
	for pause := minPoll; time.Now().Before(giveUpAt); pause = min(2*pause, maxPoll) {
		value, ticket, err = f.lookUp(ctx, "LEASE", f.id)
		if value != nil || ticket != nil || err != nil {
			return value, ticket, err
		}
		if !ctxtime.Sleep(ctx, pause/2+rand.N(pause/2)) {
			return nil, nil, ctx.Err()
		}
	}
	return f.lookUp(ctx)
}

// release lets another caller load at once. If that fails, the lease soon lapses.
func (f *filler) release(ctx context.Context) {
	session, _ := SessionFrom(ctx)
	ctx = WithSession(context.WithoutCancel(ctx), session.Fork())
	f.client.spawn(func() { _, _, _ = f.lookUp(ctx, "RELEASE", f.id) })
}

func (f *filler) lookUp(ctx context.Context, options ...string) (value, ticket []byte, err error) {
	b, err := f.client.beginQuick(ctx, f.key)
	if err != nil {
		return nil, nil, err
	}
	defer b.release()
	if f.generation != nil {
		options = append(options, "PREFIX", string(f.generation))
	}
	b.addRead("WP.LOAD", f.key, 2, options...)
	values, err := b.values(ctx, 2)
	if err != nil {
		return nil, nil, err
	}
	return values[0], values[1], nil
}

// loadAndFill returns a row that the session may see, and whether the cache took it.
func (f *filler) loadAndFill(ctx context.Context, ticket []byte) (value []byte, filled bool, err error) {
	// known is a revision that the primary had reached before the load began.
	known, reloaded := int64(0), false
	for {
		value, revision, err := f.load(ctx, f.from)
		if err != nil {
			return nil, false, err
		}
		if reloaded && revision < known {
			return nil, false, fmt.Errorf("%w: the primary gave revision %d of %q, and the cache knows of %d", ErrStale, revision, f.key, known)
		}
		err = f.fill(ctx, value, revision, ticket)
		stale := errors.Is(err, ErrStale)
		unjudged := Retryable(err) || errors.Is(err, ErrBadID)
		switch {
		case stale && !reloaded, unjudged && f.from != Primary:
			known, reloaded, f.from = knownRevision(err), true, Primary
		case err == nil || stale || unjudged || errors.Is(err, ErrOOM):
			return value, err == nil, nil
		default:
			return nil, false, err
		}
	}
}

func (f *filler) fill(ctx context.Context, value []byte, revision int64, ticket []byte) error {
	value = f.generation.tag(value)
	err := errors.Join(checkValue(value), checkRevision(revision))
	if err != nil {
		return err
	}
	b, err := f.client.beginQuick(ctx, f.key)
	if err != nil {
		return err
	}
	defer b.release()
	if f.revised {
		b.addStore("WP.FILL", f.key, value, f.ttl, 2, ticket).addRevision(revision)
	} else {
		b.addStore("WP.FILL", f.key, value, f.ttl, 0, ticket)
	}
	return b.exchange(ctx)
}

// knownRevision returns the number at the end of a STALE message, or zero.
func knownRevision(err error) (revision int64) {
	if refusal, ok := errors.AsType[*ServerError](err); ok {
		_, digits, _ := strings.Cut(refusal.Message, "known revision ")
		revision, _ = strconv.ParseInt(digits, 10, 64)
	}
	return revision
}

// beginQuick is begin for a call that can do without the cache.
func (c *Client) beginQuick(ctx context.Context, keys ...string) (*batch, error) {
	b, err := c.begin(ctx, keys...)
	if err == nil {
		b.timeout, b.failFast = min(cachePatience, c.opts.Timeout), true
	}
	return b, err
}

func (c *Client) quickRead(ctx context.Context, name string, keys ...string) ([][]byte, error) {
	b, err := c.beginQuick(ctx, keys...)
	if err != nil {
		return nil, err
	}
	defer b.release()
	b.addReads(name, b.routes.of(keys[0]), keys, len(keys))
	return b.values(ctx, len(keys))
}
