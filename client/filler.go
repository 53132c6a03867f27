package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// filler is one read-through call.
type filler struct {
	client  *Client
	opts    RowOptions
	loader  loader
	revised bool
	from    Source
	// uncached says that the call does without the cache.
	uncached bool
	// missing has the keys that have no value yet.
	missing []*slot
	lease   lease
	// first and firstMissing spare a read of one key two allocations.
	first        slot
	firstMissing [1]*slot
}

// slot is a filler's work on one key.
type slot struct {
	key, group string
	generation generation
	value      []byte
	// absent says that the cache, or else the last load, has found no row.
	absent bool
	ticket []byte
	// known is a revision that the primary had reached before the last load began.
	known int64
	// row is what that load gave, and verdict what the cache said to it.
	row     Loaded
	verdict error
}

func (f *filler) want(key string) *slot {
	s := &f.first
	if f.missing == nil {
		f.missing = f.firstMissing[:0]
	} else {
		s = new(slot)
	}
	s.key, s.group = key, f.opts.Group
	if f.opts.GroupOf != nil {
		s.group = f.opts.GroupOf(key)
	}
	f.missing = append(f.missing, s)
	return s
}

// take gives the slot a stored value, if that is of its generation.
func (s *slot) take(stored []byte) {
	if value, ok := bytes.CutPrefix(stored, s.generation); ok {
		s.value = value
	}
}

func (s *slot) found() bool { return s.value != nil || s.absent }

func (f *filler) dropFound() {
	f.missing = slices.DeleteFunc(f.missing, (*slot).found)
}

func (f *filler) getOne(ctx context.Context, key string) ([]byte, error) {
	s := f.want(key)
	if err := f.get(ctx); err != nil {
		return nil, err
	}
	if s.value == nil {
		return nil, ErrNoRow
	}
	return s.value, nil
}

func (f *filler) get(ctx context.Context) error {
	session, err := SessionFrom(ctx)
	if err = errors.Join(err, checkTTL(f.opts.TTL), checkTTL(f.opts.AbsentTTL)); err != nil {
		return err
	}
	// Only WP.LOAD knows which values are too old for a session that has bypassed the cache.
	if err = f.read(ctx, !token.HasBypass(session.Export())); err == nil {
		err = f.awaitTurn(ctx)
	}
	f.dropFound()
	switch {
	case Retryable(err) && !f.client.needsCache(session):
		return f.fallBack(ctx, err)
	case err != nil || len(f.missing) == 0:
		return err
	case f.lease.refusal != nil:
		return f.fallBack(ctx, f.lease.refusal)
	}
	defer f.holdLease(ctx)()
	return f.loadAndFill(ctx)
}

// read takes the groups' generations, and perhaps the values, from one snapshot.
func (f *filler) read(ctx context.Context, withValues bool) error {
	keys, groups := make([]string, 0, 4), []string(nil)
	for _, s := range f.missing {
		if withValues {
			keys = append(keys, s.key)
		}
		if s.group != "" && !slices.Contains(groups, s.group) {
			groups = append(groups, s.group)
		}
	}
	if n := len(f.missing) + len(groups); n > keyspace.MaxKeysPerGet {
		return fmt.Errorf("%w: %d keys and groups are over the limit of %d", ErrInvalid, n, keyspace.MaxKeysPerGet)
	}
	for _, group := range groups {
		keys = append(keys, groupKey(group))
	}
	values, err := f.client.quickRead(ctx, keys)
	if err != nil {
		return err
	}
	generations := values[len(keys)-len(groups):]
	for i, group := range groups {
		if generations[i] == nil {
			if generations[i], err = f.client.startGeneration(ctx, group); err != nil {
				return err
			}
		}
	}
	for i, s := range f.missing {
		if s.group != "" {
			s.generation = generations[slices.Index(groups, s.group)]
		}
		if withValues {
			s.take(values[i])
		}
	}
	f.dropFound()
	return nil
}

// lookUp gives each slot its value, or else any ticket.
func (c *Client) lookUp(ctx context.Context, slots []*slot, options ...string) error {
	b, err := c.beginLookUp(ctx)
	if err != nil {
		return err
	}
	defer b.release()
	for _, s := range slots {
		if err := checkKey(s.key); err != nil {
			return err
		}
		own := options
		if s.generation != nil {
			own = slices.Concat([]string{"GROUP", string(s.generation)}, options)
		}
		b.addRead("WP.LOAD", s.key, 2, own...)
	}
	values, err := b.values(ctx, 2*len(slots))
	if err != nil {
		return err
	}
	for i, s := range slots {
		s.value, s.ticket = values[2*i], values[2*i+1]
		if s.absent = string(s.ticket) == "ABSENT"; s.absent {
			s.value = nil
		} else if string(s.ticket) != "WRITTEN" {
			s.take(s.value)
		}
	}
	return nil
}

// lookUp takes absences too, if the call caches them.
func (f *filler) lookUp(ctx context.Context, slots []*slot, options ...string) error {
	if f.opts.AbsentTTL != 0 {
		options = append(options, "ABSENT")
	}
	return f.client.lookUp(ctx, slots, options...)
}

// query loads the missing keys. It returns those that have a row or an absence to cache, and the others.
func (f *filler) query(ctx context.Context) (present, absent []*slot, err error) {
	if len(f.missing) == 0 {
		return nil, nil, nil
	}
	keys := make([]string, len(f.missing))
	for i, s := range f.missing {
		keys[i] = s.key
	}
	rows, err := f.loader.loadRows(ctx, f.from, keys)
	if f.opts.AbsentTTL != 0 && len(keys) == 1 && errors.Is(err, ErrNoRow) {
		rows = nil
	} else if err != nil {
		// An error is how the loader of one row says that there is none.
		if len(keys) == 1 && !errors.Is(err, ctx.Err()) {
			f.noteAbsent(ctx, f.missing)
		}
		return nil, nil, err
	}
	for _, s := range f.missing {
		row, exists := rows[s.key]
		if s.absent = !exists && f.opts.AbsentTTL != 0 && f.from == Primary && !f.uncached; s.absent {
			present = append(present, s)
			continue
		}
		if !exists {
			absent = append(absent, s)
			continue
		}
		if err := checkRevision(row.Revision); err != nil {
			return nil, nil, err
		}
		if row.Revision < s.known {
			return nil, nil, fmt.Errorf("%w: the primary gave revision %d of %q, and the cache knows of %d", ErrStale, row.Revision, s.key, s.known)
		}
		if row.Value == nil {
			row.Value = []byte{}
		}
		s.row, present = row, append(present, s)
	}
	if f.from == Primary {
		f.noteAbsent(ctx, absent)
	}
	return present, absent, nil
}

// noteAbsent keeps from the session any older rows of keys that have none. It tells the cache,
// or else marks the token, which costs other keys their hits too.
func (f *filler) noteAbsent(ctx context.Context, slots []*slot) {
	if len(slots) == 0 || !f.uncached && f.client.sendAbsences(ctx, slots) == nil {
		return
	}
	for _, s := range slots {
		markBypassed(ctx, s.key)
	}
}

func (c *Client) sendAbsences(ctx context.Context, slots []*slot) error {
	b, err := c.beginQuick(ctx)
	if err != nil {
		return err
	}
	defer b.release()
	for _, s := range slots {
		b.addStore("WP.FILL", s.key, nil, 0, 0, s.ticket, []byte("ABSENT"))
	}
	return b.exchange(ctx)
}

// fallBack does without the cache.
func (f *filler) fallBack(ctx context.Context, cause error) error {
	f.from, f.uncached = Primary, true
	present, _, err := f.query(ctx)
	for _, s := range present {
		f.client.giveUncached(ctx, s, cause)
	}
	return err
}

// needsPrimary reports whether a standby may be behind what the session has been given, or
// lack the change that ended the last generation.
func (s *slot) needsPrimary(c *Client) bool {
	return bytes.HasPrefix(s.ticket, []byte{'!'}) || s.generation != nil && s.generation.began() > c.clusterNow()-standbyLag
}

// loadAndFill gives the missing keys rows that the session may see.
func (f *filler) loadAndFill(ctx context.Context) error {
	if slices.ContainsFunc(f.missing, func(s *slot) bool { return s.needsPrimary(f.client) }) || !f.opts.allowsStandby(ctx) {
		f.from = Primary
	}
	for again := false; len(f.missing) > 0; again, f.from = true, Primary {
		present, absent, err := f.query(ctx)
		if err != nil {
			return err
		}
		f.missing = nil
		if f.from != Primary {
			f.missing = absent
		}
		f.fill(ctx, present)
		for _, s := range present {
			stale := errors.Is(s.verdict, ErrStale)
			unjudged := Retryable(s.verdict) || errors.Is(s.verdict, ErrBadID) || errors.Is(s.verdict, ErrNoPerm) || errors.Is(s.verdict, ErrOOM)
			switch {
			case s.absent && s.verdict != nil:
				markBypassed(ctx, s.key)
			case s.absent:
			case s.verdict == nil:
				s.value = s.row.Value
			case stale && !again, unjudged && f.from != Primary:
				s.known, f.missing = knownRevision(s.verdict), append(f.missing, s)
			case stale || unjudged:
				f.client.giveUncached(ctx, s, s.verdict)
			default:
				return s.verdict
			}
		}
	}
	return nil
}

// fill gives each slot a verdict. The leased key goes last, so that whoever waits for it finds the rest too.
func (f *filler) fill(ctx context.Context, slots []*slot) {
	rest := slices.DeleteFunc(slices.Clone(slots), func(s *slot) bool { return s == f.lease.slot })
	f.fillTogether(ctx, rest)
	if len(rest) < len(slots) {
		f.fillTogether(ctx, []*slot{f.lease.slot})
		f.lease.filled = f.lease.slot.verdict == nil
	}
}

func (f *filler) fillTogether(ctx context.Context, slots []*slot) {
	verdicts, err := f.sendFills(ctx, slots)
	for i, s := range slots {
		s.verdict = err
		if err == nil {
			s.verdict = verdicts[i]
		}
	}
}

func (f *filler) sendFills(ctx context.Context, slots []*slot) (verdicts []error, err error) {
	b, err := f.client.beginQuick(ctx)
	if err != nil {
		return nil, err
	}
	defer b.release()
	b.takesStale = true
	ttl := f.lease.stretch(f.opts.TTL)
	for _, s := range slots {
		if s.absent {
			b.addStore("WP.FILL", s.key, s.generation, f.lease.stretch(f.opts.AbsentTTL), 0, s.ticket, []byte("ABSENT"))
			continue
		}
		value := s.generation.tag(s.row.Value)
		if err := checkValue(value); err != nil {
			return nil, err
		}
		if f.revised {
			b.addStore("WP.FILL", s.key, value, ttl, 2, s.ticket).addRevision(s.row.Revision)
		} else {
			b.addStore("WP.FILL", s.key, value, ttl, 0, s.ticket)
		}
	}
	if err := b.exchange(ctx); err != nil {
		return nil, err
	}
	for i := range b.calls {
		verdicts = append(verdicts, b.calls[i].err)
	}
	return verdicts, nil
}

// knownRevision returns the number at the end of a STALE message, or zero.
func knownRevision(err error) (revision int64) {
	if refusal, ok := errors.AsType[*ServerError](err); ok {
		_, digits, _ := strings.Cut(refusal.Message, "known revision ")
		revision, _ = strconv.ParseInt(digits, 10, 64)
	}
	return revision
}

func (c *Client) quickRead(ctx context.Context, keys []string) ([][]byte, error) {
	b, err := c.beginLookUp(ctx, keys...)
	if err != nil {
		return nil, err
	}
	defer b.release()
	if len(keys) == 1 {
		b.addRead("WP.ROWS", keys[0], 1)
	} else if len(keys) > 1 {
		b.addReads("WP.ROWS", b.routeOfRead(keys...), keys, len(keys))
	}
	return b.values(ctx, len(keys))
}
