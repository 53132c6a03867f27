package server

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Commands over all the keys of the region that the user may read.

func (c *plainSession) dbSize([][]byte) error {
	return c.run(func(r *request) { c.out = resp.AppendInt(c.out, int64(r.Cursor)) }, plain(gateway.Count))
}

// listing is a walk over the keys.
type listing struct {
	cursor        uint64
	matches       func(key []byte) bool
	seen, matched int
	text          []byte // the matches as RESP
	// most is about how long text may grow, and reserved what it has of the budget for replies.
	most, reserved int
}

// list takes a step. A listing that grows large first waits for room, for its
// text and one copy, with some to spare. The caller must call endListing.
func (c *plainSession) list(l *listing) error {
	if size := len(l.text); size > smallBytes && 2*size > l.reserved {
		more := max(2*min(listingGrowth*size, l.most)-l.reserved, 0)
		if err := c.reserve(more); err != nil {
			return err
		}
		l.reserved += more
	}
	r := plain(gateway.Scan)
	r.Cursor, r.OwnReplica = l.cursor, c.ownReplicas
	readable := c.user.Load().Read
	var marked [][]byte
	err := c.run(func(r *request) {
		l.cursor = r.Cursor
		l.seen += len(r.Results)
		for i := range r.Results {
			switch key := r.Results[i].Value; {
			case !readable.Cover(key) || l.matches != nil && !l.matches(key):
			case r.Results[i].Found:
				l.add(key)
			default:
				marked = append(marked, bytes.Clone(key))
			}
		}
	}, r)
	if err != nil {
		return err
	}
	return c.listIfFound(l, marked)
}

// listIfFound reads keys that have atomic writes open, and lists those with values.
func (c *plainSession) listIfFound(l *listing, marked [][]byte) error {
	for keys := range slices.Chunk(marked, maxHeldKeys) {
		r := plain(gateway.Get, keys...)
		r.MaxValue, r.OwnReplica = 1, c.ownReplicas
		if err := c.step(r); err != nil {
			return err
		}
		for i, key := range keys {
			if r.Results[i].Found {
				l.add(key)
			}
		}
		r.free()
	}
	return nil
}

func (l *listing) add(key []byte) {
	l.matched++
	l.text = resp.AppendBulk(l.text, key)
}

func (c *plainSession) endListing(l *listing) { c.release(l.reserved) }

func (c *plainSession) scan(args [][]byte) (err error) {
	l := listing{most: maxPageBytes}
	defer c.endListing(&l)
	if l.cursor, err = strconv.ParseUint(string(args[1]), 10, 64); err != nil {
		return errors.New("ERR invalid cursor")
	}
	count, wanted := int64(10), true
	for rest := args[2:]; len(rest) > 0; rest = rest[2:] {
		var ok bool
		switch {
		case len(rest) < 2:
			return errSyntax
		case is(rest[0], "MATCH"):
			if l.matches, err = c.matcher(rest[1]); err != nil {
				return err
			}
		case is(rest[0], "TYPE"):
			wanted = is(rest[1], "string")
		case !is(rest[0], "COUNT"):
			return errSyntax
		default:
			if count, ok = resp.ParseInt(rest[1]); !ok {
				return errNotInteger
			} else if count < 1 {
				return errSyntax
			}
		}
	}
	if !wanted {
		l.cursor = 0 // every key is a string
	}
	for steps, shard := 1, gateway.ScanShard(l.cursor); wanted; steps++ {
		if err := c.list(&l); err != nil {
			return err
		}
		if c.ownReplicas && gateway.ScanShard(l.cursor) != shard {
			break // this node may not hold the next
		}
		wanted = l.cursor != 0 && int64(l.seen) < min(count, maxListed) && steps < maxScanSteps && len(l.text) < maxPageBytes
	}
	c.out = resp.AppendBulk(resp.AppendArray(c.out, 2), strconv.FormatUint(l.cursor, 10))
	c.out = append(resp.AppendArray(c.out, l.matched), l.text...)
	return nil
}

func (c *plainSession) keys(args [][]byte) error {
	glob, err := c.matcher(args[1])
	if err != nil {
		return err
	}
	// A scan may meet a key twice.
	listed := map[string]bool{}
	l := listing{most: maxListedBytes, matches: func(key []byte) bool {
		first := !listed[string(key)] && glob(key)
		if first {
			listed[string(key)] = true
		}
		return first
	}}
	defer c.endListing(&l)
	for more := true; more; more = l.cursor != 0 {
		if err := c.list(&l); err != nil {
			return err
		}
		if l.matched > maxListed || len(l.text) > maxListedBytes {
			return fmt.Errorf("ERR over %d keys, or %d bytes of them, match; use SCAN", maxListed, maxListedBytes)
		}
	}
	c.out = append(resp.AppendArray(c.out, l.matched), l.text...)
	return nil
}

func (c *plainSession) matcher(glob []byte) (func(key []byte) bool, error) {
	if err := c.checkListable(glob); err != nil {
		return nil, err
	}
	return compileGlob(glob)
}

// compileGlob turns a Redis pattern into a regular expression, which takes
// linear time whatever the pattern. Globs match bytes and expressions match
// runes, so each byte stands as the rune of its value.
func compileGlob(glob []byte) (func(key []byte) bool, error) {
	if len(glob) > maxPatternBytes {
		return nil, fmt.Errorf("ERR the pattern is over the limit of %d bytes", maxPatternBytes)
	}
	if string(glob) == "*" {
		return func([]byte) bool { return true }, nil
	}
	var expr strings.Builder
	for len(glob) > 0 {
		b := glob[0]
		glob = glob[1:]
		switch {
		case b == '*':
			expr.WriteString(".*")
		case b == '?':
			expr.WriteByte('.')
		case b == '[':
			glob = writeClass(&expr, glob)
		case b == '\\' && len(glob) > 0:
			b, glob = glob[0], glob[1:]
			fallthrough
		default:
			fmt.Fprintf(&expr, `\x%02x`, b)
		}
	}
	re, err := regexp.Compile(`(?s)^` + expr.String() + `$`)
	if err != nil {
		return nil, fmt.Errorf("ERR the pattern is too complex: %w", err)
	}
	var runes []byte
	return func(key []byte) bool {
		runes = runes[:0]
		for _, b := range key {
			runes = append(runes, string(rune(b))...)
		}
		return re.Match(runes)
	}, nil
}

// writeClass translates what follows a '[', and returns what follows its ']'.
func writeClass(expr *strings.Builder, glob []byte) []byte {
	expr.WriteByte('[')
	if len(glob) > 0 && glob[0] == '^' {
		expr.WriteByte('^')
		glob = glob[1:]
	}
	expr.WriteString(`\x{100}`) // matches no byte, and keeps an empty class legal
	for len(glob) > 0 && glob[0] != ']' {
		low, high, width := glob[0], glob[0], 1
		if low == '\\' && len(glob) > 1 {
			low, high, width = glob[1], glob[1], 2
		} else if len(glob) > 2 && glob[1] == '-' {
			low, high, width = min(low, glob[2]), max(low, glob[2]), 3
		}
		fmt.Fprintf(expr, `\x%02x-\x%02x`, low, high)
		glob = glob[width:]
	}
	expr.WriteByte(']')
	return glob[min(1, len(glob)):]
}
