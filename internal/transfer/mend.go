package transfer

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// mend stores the source's state of a key, if it still differs and may be mended. It looks at the key
// again once it holds a watch or a ticket, so that no change since then is replaced.
func (m *migration) mend(ctx context.Context, r *region, seen *pair) (err error) {
	p := *seen
	decided := func() bool {
		// A hint that has outlasted a fill is a decided one, as release 2ca5181a made them.
		takesNoFill := p.ours != nil && (p.ours.Kind.ofDecision() || p.ours.Kind == Disputed && p.mended)
		if p.theirs == nil {
			return p.overtaken && p.ours != nil && p.ours.Kind == Decided
		}
		return p.theirs.Kind == Decided || takesNoFill
	}
	confirm := func(byDecision bool) (bool, error) {
		err := m.look(ctx, r, []*pair{&p})
		return err == nil && !p.agrees(m.now()) && p.mendable(m.plan.Overwrite) && decided() == byDecision, err
	}
	var done Totals
	switch {
	case decided() && tooLargeToDecide(p.theirs):
		// A write that this undoes has reached the source first, so the next look finds it there.
		_, err = r.writeAll(ctx, [][]string{m.setCommand(p.theirs)})
		done.Cached++
	case decided():
		done, err = m.putCopy(ctx, r, p.key, func() (*Row, error) {
			if sure, err := confirm(true); !sure || tooLargeToDecide(p.theirs) {
				return nil, err
			}
			return cmp.Or(p.theirs, &Row{Key: p.key, Kind: Ended}), nil
		})
	default:
		done, err = m.refill(ctx, r, &p, func() (bool, error) { return confirm(false) })
	}
	if done.Cached > 0 {
		if seen.copied, seen.mended = true, true; seen.skipped {
			seen.skipped = false
			m.count(Totals{Cached: 1, Skipped: -1})
		}
	}
	return err
}

func tooLargeToDecide(row *Row) bool {
	return row != nil && row.Type == keycmd.String && len(row.Value) > keycmd.MaxValueBytes
}

// putCopy is putIfUnchanged for a row of the source's. A command that removes an entry changes nothing here
// if it comes just ahead of the copy, so no watch notices. The source is therefore read again.
func (m *migration) putCopy(ctx context.Context, r *region, key string, find func() (*Row, error), options ...string) (Totals, error) {
	var stored *Row
	done, err := m.putIfUnchanged(ctx, r, key, func(string) (_ *Row, err error) {
		stored, err = find()
		return stored, err
	}, options...)
	from := m.source.primaryOf(key)
	if err != nil || done.Cached == 0 || from == nil || stored.Type == keycmd.String {
		return done, err
	}
	now, err := from.readCollection(ctx, key)
	if err == nil && (now == nil || !stored.within(now)) {
		m.overtaken.Store(key, nil)
	}
	return done, err
}

// refill replaces a string by a fill, so that it can still be evicted. No value has its prefix, so any is a miss.
func (m *migration) refill(ctx context.Context, r *region, p *pair, confirm func() (bool, error)) (Totals, error) {
	read, err := tokenIn(r.do(ctx, "WP.TOKEN")) // it covers what the lane has read
	if err != nil {
		return Totals{}, err
	}
	lookups, err := r.lookUp(ctx, [][]string{{"WP.LOAD", p.key, onlyOrdering(read), "PREFIX", rand.Text()}})
	if err != nil || lookups[0].ticket == "" {
		return Totals{}, err
	}
	if sure, err := confirm(); !sure {
		return Totals{}, err
	}
	command := absenceCommand(p.key, &lookups[0])
	if p.theirs != nil {
		command = m.fillCommand(p.theirs, "", &lookups[0], ofAnyAge)
	}
	return r.store(ctx, [][]string{command})
}
