package transfer

import (
	"context"
	"crypto/rand"
)

// mend stores the source's state of a key, if it still differs and may be mended. It looks at the key
// again once it holds a watch or a ticket, so that no change since then is replaced.
func (m *migration) mend(ctx context.Context, r *region, seen *pair) (err error) {
	p := *seen
	decided := func() bool {
		// A hint that has outlasted a fill is a decided one, as release 2ca5181a made them.
		takesNoFill := p.ours != nil && (p.ours.Kind.ofDecision() || p.ours.Kind == Disputed && p.mended)
		return p.theirs != nil && (p.theirs.Kind == Decided || takesNoFill)
	}
	confirm := func(byDecision bool) (bool, error) {
		err := m.look(ctx, r, []*pair{&p})
		return err == nil && !p.agrees(m.now()) && p.mendable(m.plan.Overwrite) && decided() == byDecision, err
	}
	var done Totals
	if decided() {
		done, err = m.putIfUnchanged(ctx, r, p.key, func(string) (*Row, error) {
			if sure, err := confirm(true); !sure {
				return nil, err
			}
			return p.theirs, nil
		})
	} else {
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

// refill replaces a string by a fill, so that it can still be evicted. No value has its prefix, so any is a miss.
func (m *migration) refill(ctx context.Context, r *region, p *pair, confirm func() (bool, error)) (Totals, error) {
	token, err := textIn(r.do(ctx, "WP.TOKEN")) // it covers what the lane has read
	if err != nil {
		return Totals{}, err
	}
	lookups, err := r.lookUp(ctx, [][]string{{"WP.LOAD", p.key, token, "PREFIX", rand.Text()}})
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
