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

// take returns up to n entries from one end, and the others.
func (c collection) take(n int, from end) (taken, kept collection) {
	if from == left {
		return c.cut(n)
	}
	kept, taken = c.cut(max(c.n-n, 0))
	return taken, kept
}

func push(to end, creates bool) handler {
	return func(r *Runner, args [][]byte) error {
		list, added := r.open(List), collection{of: List}
		switch {
		case list.n == 0 && !creates:
		case to == left:
			for _, element := range slices.Backward(args) {
				added.add(element, nil)
			}
			r.join(added, list)
		default:
			for _, element := range args {
				added.add(element, nil)
			}
			r.join(list, added)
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
		taken, kept := r.open(List).take(count, from)
		if taken.n > 0 {
			r.join(kept)
		}
		switch {
		case len(args) == 0:
			return r.replyFirst(taken)
		case taken.n+kept.n == 0:
			r.out = r.out.NullArray()
			return nil
		}
		return r.replyNames(kindArray, taken, from == right)
	}
}

// splitList splits the list at the range in the arguments.
func (r *Runner) splitList(args [][]byte) (before, within, after collection, err error) {
	first, last, err := parseTwoInts(args)
	list := r.open(List)
	before, within, after = list.split(list.ranks(first, last))
	return before, within, after, err
}

func (r *Runner) listRange(args [][]byte) error {
	_, within, _, err := r.splitList(args)
	if err != nil {
		return err
	}
	return r.replyNames(kindArray, within, false)
}

func (r *Runner) trim(args [][]byte) error {
	_, within, _, err := r.splitList(args)
	if err != nil {
		return err
	}
	if within.n < r.state.items() {
		r.join(within)
	}
	return r.replyOK()
}

func (r *Runner) element(args [][]byte) error {
	_, within, _, err := r.splitList([][]byte{args[0], args[0]})
	if err != nil && r.state.Found {
		return err
	}
	return r.replyFirst(within)
}

func (r *Runner) setElement(args [][]byte) error {
	before, within, after, err := r.splitList([][]byte{args[0], args[0]})
	switch {
	case !r.state.Found:
		return errors.New("ERR no such key")
	case err != nil:
		return err
	case within.n == 0:
		return errors.New("ERR index out of range")
	}
	r.join(before, collect(List, &entry{name: args[1]}), after)
	return r.replyOK()
}

func (r *Runner) removeElements(args [][]byte) error {
	count, ok := resp.ParseInt(args[0])
	if !ok {
		return ErrNotInteger
	}
	list, matches := r.open(List), int64(0)
	for element := range list.all {
		if bytes.Equal(element, args[1]) {
			matches++
		}
	}
	kept, seen := collection{of: List}, int64(0)
	for element := range list.all {
		if bytes.Equal(element, args[1]) {
			if seen++; count == 0 || seen <= count || count < 0 && seen > matches+count {
				continue
			}
		}
		kept.add(element, nil)
	}
	if kept.n < list.n {
		r.join(kept)
	}
	return r.replyInt(list.n - kept.n)
}
