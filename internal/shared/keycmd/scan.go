package keycmd

import (
	"errors"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/shared/glob"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// scan makes HSCAN, SSCAN and ZSCAN. They give every match in one page, as Redis's do for a small value.
func scan(t Type) handler {
	return func(r *Runner, args [][]byte) error {
		if _, err := strconv.ParseUint(string(args[0]), 10, 64); err != nil {
			return errors.New("ERR invalid cursor")
		}
		c := r.open(t)
		pattern, namesOnly, err := parseScanOptions(t, args[1:])
		if err == nil && pattern != nil {
			c, err = r.matching(c, pattern)
		}
		if err != nil && r.state.Found {
			return err
		}
		r.out = r.out.Array(2).Bulk([]byte("0"))
		if namesOnly {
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

func parseScanOptions(t Type, args [][]byte) (pattern []byte, namesOnly bool, err error) {
	for ; len(args) > 0; args = args[1:] {
		switch word := args[0]; {
		case t == Hash && is(word, "NOVALUES"), t == SortedSet && is(word, "NOSCORES"):
			namesOnly = true
		case len(args) > 1 && is(word, "MATCH"):
			pattern, args = args[1], args[1:]
		case len(args) > 1 && is(word, "COUNT"):
			if count, ok := resp.ParseInt(args[1]); !ok {
				return nil, false, ErrNotInteger
			} else if count < 1 {
				return nil, false, ErrSyntax
			}
			args = args[1:]
		default:
			return nil, false, ErrSyntax
		}
	}
	return pattern, namesOnly || t == Set, nil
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
