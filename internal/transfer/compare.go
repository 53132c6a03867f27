package transfer

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// What it means for the two caches to agree on a key, and which differences a migration may mend by itself.

// deadlineSlack is how far two deadlines may differ. A client gives a TTL to one cache after the other.
const deadlineSlack = 2 * time.Second

// pair is a key as each cache last showed it.
type pair struct {
	key string
	// ours and theirs are nil for no value, except that ours may have Ended.
	ours, theirs *Row
	// copied says that this migration has just stored the key, and skipped that it was counted as skipped.
	copied, skipped bool
	// mended says that it has been stored again.
	mended bool
	// overtaken says that the source lost some entry of a collection just as this migration stored it.
	overtaken bool
	// changes counts the looks of this round at which it did not stand still. ChangedAt is the last, and stood counts those since.
	changes, stood int
	changedAt      time.Time
	// lastRound, unless zero, is the fingerprint that it had then. InCrowd says that very many keys were suspects.
	lastRound uint64
	inCrowd   bool
}

// fingerprint covers both values, and our deadline. The source's differs a little at each look.
func (p *pair) fingerprint() uint64 {
	ours, theirs := cmp.Or(p.ours, new(Row)), cmp.Or(p.theirs, new(Row))
	return (keyspace.Hash(ours.Value)+uint64(ours.Expires.UnixMilli())+31*keyspace.Hash(theirs.Value))<<1 | 1
}

// look reads both sides of some pairs. The source comes last, since clients change it first.
func (m *migration) look(ctx context.Context, r *region, pairs []*pair) error {
	keys, pairOf, asked := make([]string, len(pairs)), make(map[string]*pair, len(pairs)), map[*primary][]Row{}
	for i, p := range pairs {
		keys[i], pairOf[p.key], p.ours, p.theirs = p.key, p, nil, nil
		_, p.overtaken = m.overtaken.Load(p.key)
		if from := m.source.primaryOf(p.key); from != nil {
			asked[from] = append(asked[from], Row{Key: p.key})
		}
	}
	err := r.dump(ctx, keys, func(rows []Row) error {
		for i := range rows {
			if rows[i].Kind != Sought {
				pairOf[rows[i].Key].ours = &rows[i]
			}
		}
		return nil
	})
	for from, keys := range asked {
		if err != nil {
			break
		}
		err = from.readAll(ctx, keys, func(rows []Row) error {
			for i := range rows {
				pairOf[rows[i].Key].theirs = &rows[i]
			}
			return nil
		})
		if err == nil && slices.ContainsFunc(keys, func(row Row) bool { return pairOf[row.Key].theirs == nil }) {
			err = from.vouch(ctx)
		}
	}
	return err
}

func (row *Row) hasValue() bool { return row != nil && row.Kind != Ended && row.Kind != Sought }

// agrees reports whether both have the same type, value and deadline. A value that is about to expire may have gone from one.
func (p *pair) agrees(now time.Time) bool {
	gone := func(row *Row) bool {
		return !row.hasValue() || !row.Expires.IsZero() && row.Expires.Sub(now) < deadlineSlack
	}
	if !p.ours.hasValue() || !p.theirs.hasValue() {
		return gone(p.ours) && gone(p.theirs)
	}
	return alike(p.ours, p.theirs)
}

func alike(a, b *Row) bool {
	if !a.hasValue() || !b.hasValue() {
		return a.hasValue() == b.hasValue()
	}
	return a.within(b) && b.within(a) && a.Expires.Sub(b.Expires).Abs() <= deadlineSlack
}

func (row *Row) within(whole *Row) bool {
	return row.Type == whole.Type && keycmd.Within(row.Type, row.Value, whole.Value)
}

// wasSetSince reports whether a client has given the key a whole new value since an earlier look.
// Nothing that the migration did is left then, so a key that is set all the time need never stand still.
func (p *pair) wasSetSince(before *pair) bool {
	return p.ours != nil && p.ours.Kind == Written && (before.ours == nil || !bytes.Equal(p.ours.Value, before.ours.Value))
}

// mendable reports whether the source's state may replace ours. Without overwrite, that must lose nothing
// that a client has written here. Nothing but the migration's own copy is ever deleted.
func (p *pair) mendable(overwrite bool) bool {
	switch ours, theirs := p.ours, p.theirs; {
	case ours != nil && ours.Kind == Loaded && p.copied:
		return true
	case p.overtaken && ours != nil && ours.Kind == Decided && (theirs == nil || theirs.within(ours)) && p.lastRound == p.fingerprint():
		return true // both have stood still for a round, so no pop is on its way
	case theirs == nil || overwrite:
		return theirs != nil
	case ours == nil || !ours.Kind.ofDecision():
		return false
	case ours.Kind == Ended: // as by RPUSH and LPOP
		return theirs.Type != keycmd.String
	default:
		return ours.within(theirs) && (p.copied || !theirs.within(ours) || ours.Expires.IsZero())
	}
}
