package keycmd

import (
	"bytes"
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// end is one of a list's, or of a sorted set's, whose lowest score is on the left.
type end bool

const left, right end = false, true

// take removes up to n entries from one end.
func take(c contents, n int, from end) collection {
	first, to := 0, min(n, c.size())
	if from == right {
		first, to = c.size()-to, c.size()
	}
	taken := c.slice(first, to)
	cutOut(c, first, to)
	return taken
}

func push(to end, creates bool) handler {
	return func(r *Runner, args [][]byte) error {
		list, added := r.open(List, 0), collection{of: List}
		switch {
		case list.size() == 0 && !creates:
		case to == left:
			for _, element := range slices.Backward(args) {
				added.add(element, nil)
			}
			list.splice(0, 0, added)
		default:
			for _, element := range args {
				added.add(element, nil)
			}
			list.splice(list.size(), list.size(), added)
		}
		return r.length(nil)
	}
}

func pop(name string, from end) handler {
	return func(r *Runner, args [][]byte) error {
		if len(args) > 1 {
			return wrongArity(name)
		}
		count, err := parseCount(args)
		if err != nil {
			return err
		}
		found := r.state.Found
		taken := take(r.open(List, 0), count, from)
		switch {
		case len(args) == 0:
			return r.replyFirst(taken)
		case !found:
			r.out = r.out.NullArray()
			return nil
		}
		return r.replyNames(kindArray, taken, from == right)
	}
}

// openRange returns the list, and the ranks of the range in the arguments.
func (r *Runner) openRange(args ...[]byte) (list contents, from, to int, err error) {
	first, last, err := parseTwoInts(args)
	list = r.open(List, 0)
	from, to = ranks(list.size(), first, last)
	return list, from, to, err
}

func (r *Runner) listRange(args [][]byte) error {
	list, from, to, err := r.openRange(args...)
	if err != nil {
		return err
	}
	return r.replyNames(kindArray, list.slice(from, to), false)
}

func (r *Runner) trim(args [][]byte) error {
	list, from, to, err := r.openRange(args...)
	if err != nil {
		return err
	}
	if !r.keepsRange(list, from, to) {
		cutOut(list, to, list.size())
		cutOut(r.open(List, 0), 0, from)
	}
	return r.replyOK()
}

// keepsRange reports whether it has built a large list anew from a small part of its middle.
func (r *Runner) keepsRange(list contents, from, to int) bool {
	p, isPaged := list.(*paged)
	if !isPaged || min(from, p.size()-to) <= r.sizes().Many {
		return false
	}
	kept, fits := p.gather(from, to, r.sizes().Whole)
	if fits {
		r.join(kept)
	}
	return fits
}

func (r *Runner) element(args [][]byte) error {
	list, from, to, err := r.openRange(args[0], args[0])
	if err != nil && r.state.Found {
		return err
	}
	return r.replyFirst(list.slice(from, to))
}

func (r *Runner) setElement(args [][]byte) error {
	list, from, to, err := r.openRange(args[0], args[0])
	switch {
	case !r.state.Found:
		return errors.New("ERR no such key")
	case err != nil:
		return err
	case from == to:
		return errors.New("ERR index out of range")
	}
	list.splice(from, to, collect(List, &entry{name: args[1]}))
	return r.replyOK()
}

func (r *Runner) removeElements(args [][]byte) error {
	count, ok := resp.ParseInt(args[0])
	if !ok {
		return ErrNotInteger
	}
	wanted, removed := maxEntries, 0
	if count != 0 && count > -maxEntries && count < maxEntries {
		wanted = int(max(count, -count))
	}
	// Seen counts the entries that it has kept, from the end at which it began.
	for seen := 0; removed < wanted && r.broken == nil; {
		list := r.open(List, 0)
		if seen >= list.size() {
			break
		}
		from, to := seen, list.size()
		piece, first := list.piece(seen)
		if count < 0 {
			from, to = 0, list.size()-seen
			piece, first = list.piece(to - 1)
		}
		from, to = max(from, first), min(to, first+piece.n)
		_, piece, _ = piece.split(from-first, to-first)
		kept := piece.without(args[1], wanted-removed, end(count < 0))
		if seen, removed = seen+kept.n, removed+piece.n-kept.n; kept.n < piece.n {
			list.splice(from, to, kept)
		}
	}
	return r.replyInt(removed)
}

// without leaves out up to so many of a list's elements that equal one, from one end.
func (c collection) without(unwanted []byte, most int, from end) collection {
	matches := 0
	for element := range c.all {
		if bytes.Equal(element, unwanted) {
			matches++
		}
	}
	if matches == 0 {
		return c
	}
	kept, seen := collection{of: List}, 0
	for element := range c.all {
		if bytes.Equal(element, unwanted) {
			if seen++; from == left && seen <= most || from == right && seen > matches-most {
				continue
			}
		}
		kept.add(element, nil)
	}
	return kept
}
