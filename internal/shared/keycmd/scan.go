package keycmd

import (
	"errors"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/shared/glob"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

var errCursor = errors.New("ERR invalid cursor")

// scanOptions are those of HSCAN, SSCAN and ZSCAN.
type scanOptions struct {
	pattern   []byte
	count     int
	namesOnly bool
}

// scan makes those. They give every match in one step, as Redis's do for a small value, unless that has over Sizes.Whole.
func scan(t Type) handler {
	return func(r *Runner, args [][]byte) error {
		cursor, err := strconv.ParseUint(string(args[0]), 10, 64)
		if err != nil {
			return errCursor
		}
		o, err := parseScanOptions(t, args[1:])
		c, cursor := r.step(t, cursor, o.count)
		if r.trying {
			return nil
		}
		if err == nil && o.pattern != nil {
			c, err = r.matching(c, o.pattern)
		}
		if err != nil && r.state.Found {
			return err
		}
		r.out = r.out.Array(2).Bulk(strconv.AppendUint(nil, cursor, 10))
		if o.namesOnly {
			return r.replyNames(kindArray, c, false)
		}
		r.out = r.out.Array(2 * c.n)
		for name, value := range c.all {
			if t == SortedSet {
				value = AppendDouble(nil, scoreOf(value))
				r.work += workPerArg
			}
			r.out = r.out.Bulk(name).Bulk(value)
		}
		return nil
	}
}

// stepBytes is about the most that one step takes of a large collection.
const stepBytes = 256 << 10

func (r *Runner) step(t Type, cursor uint64, count int) (_ collection, next uint64) {
	c := r.open(t, 0)
	if p, isPaged := c.(*paged); isPaged && p.bytes > uint64(r.sizes().Whole) {
		return p.scan(cursor, count, stepBytes)
	}
	return c.whole(), 0
}

func parseScanOptions(t Type, args [][]byte) (o scanOptions, err error) {
	for o = (scanOptions{count: 10, namesOnly: t == Set}); len(args) > 0; args = args[1:] {
		switch word := args[0]; {
		case t == Hash && is(word, "NOVALUES"), t == SortedSet && is(word, "NOSCORES"):
			o.namesOnly = true
		case len(args) > 1 && is(word, "MATCH"):
			o.pattern, args = args[1], args[1:]
		case len(args) > 1 && is(word, "COUNT"):
			count, ok := resp.ParseInt(args[1])
			if !ok {
				return o, ErrNotInteger
			} else if count < 1 {
				return o, ErrSyntax
			}
			o.count, args = int(min(count, maxEntries)), args[1:]
		default:
			return o, ErrSyntax
		}
	}
	return o, nil
}

func (r *Runner) matching(c collection, pattern []byte) (collection, error) {
	found := collection{of: c.of}
	r.work += glob.Work(pattern, len(c.body))
	matches, err := glob.Compile(pattern)
	if err != nil {
		return found, err
	}
	for name, value := range c.all {
		if matches(name) {
			found.add(name, value)
		}
	}
	return found, nil
}
