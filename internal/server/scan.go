package server

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/glob"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Commands over all the keys of the region that the user may read.

func (c *plainSession) dbSize([][]byte) error {
	return c.run(func(r *request) { c.out = resp.AppendInt(c.out, int64(r.Cursor)) }, plain(gateway.Count))
}

// listing is a walk over the keys.
type listing struct {
	// name is as gateway.Op.Listing.
	cursor, name  uint64
	matches       func(key []byte) bool
	seen, matched int
	only          *keycmd.Type // nil for any
	text          []byte       // the matches as RESP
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
	r.Cursor, r.Listing = l.cursor, l.name
	c.placeListing(r)
	readable := c.user.Load().Read
	var marked [][]byte
	err := c.run(func(r *request) {
		l.cursor = r.Cursor
		l.seen += len(r.Results)
		for i := range r.Results {
			switch key := r.Results[i].Value; {
			case !readable.Cover(key) || l.matches != nil && !l.matches(key):
			case (r.Results[i].Found || c.exact != nil) && l.only == nil: // only WP.EXPORT tells its verdicts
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

// listIfFound reads keys whose types matter, or that have atomic writes open, and lists those with fit values.
func (c *plainSession) listIfFound(l *listing, marked [][]byte) error {
	for keys := range slices.Chunk(marked, maxHeldKeys) {
		r := plain(gateway.Get, keys...)
		r.MaxValue = 1
		c.placeListing(r)
		if err := c.step(r); err != nil {
			return err
		}
		for i, key := range keys {
			if state := stateOf(&r.Results[i]); state.Found && (l.only == nil || *l.only == state.Type) {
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
			l.only = new(keycmd.Type)
			*l.only, wanted = keycmd.ParseType(rest[1])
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
		l.cursor = 0 // no key has that type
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
	matches, err := c.matcher(args[1])
	if err != nil {
		return err
	}
	// A scan may meet a key twice.
	listed := map[string]bool{}
	l := listing{name: rand.Uint64(), most: maxListedBytes, matches: func(key []byte) bool {
		first := !listed[string(key)] && matches(key)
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

func (c *plainSession) matcher(pattern []byte) (func(key []byte) bool, error) {
	if err := c.checkListable(pattern); err != nil {
		return nil, err
	}
	return glob.Compile(pattern)
}
