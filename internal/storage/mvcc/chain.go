package mvcc

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// chain holds the unsettled entries whose keys have one hash. Most have one,
// which is then top and needs no lists.
type chain struct {
	hash uint64
	// top has the highest version that the chain has held.
	top  *Entry
	many *lists
}

// lists holds the entries of a key that is written often.
//
// A hot key has thousands. Each origin's are ordered by From, so a read finds
// by bisection the last that its view admits, and walks back only while a
// higher version can still lie behind.
type lists struct {
	byOrigin [stamp.MaxRegions][]link
	origins  uint8 // a bit for each list that is not empty
	fills    int
}

type link struct {
	from stamp.Time
	// peak is at least the version of this link and of all before it.
	peak  stamp.Version
	entry *Entry
}

// upTo returns how many links have from <= t.
func upTo(links []link, t stamp.Time) int {
	lo, hi := 0, len(links)
	if hi == 0 || links[hi-1].from <= t {
		return hi
	}
	for lo < hi {
		if mid := (lo + hi) / 2; links[mid].from <= t {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

func (c *lists) add(e *Entry) {
	links := c.byOrigin[e.Origin]
	at := upTo(links, e.From)
	l := link{from: e.From, peak: e.Version, entry: e}
	if at > 0 && l.peak.Less(links[at-1].peak) {
		l.peak = links[at-1].peak
	}
	links = slices.Insert(links, at, l)
	for i := at + 1; i < len(links) && links[i].peak.Less(l.peak); i++ {
		links[i].peak = l.peak
	}
	c.byOrigin[e.Origin] = links
	c.origins |= 1 << e.Origin
	if e.Flags&Filled != 0 {
		c.fills++
	}
}

func (c *lists) remove(e *Entry) {
	if e.Flags&Filled != 0 {
		c.fills--
	}
	links := c.byOrigin[e.Origin]
	if len(links) == 1 {
		links[0] = link{}
		c.byOrigin[e.Origin] = links[:0]
		c.origins &^= 1 << e.Origin
		return
	}
	// Entries settle roughly oldest first, so the gap is closed from the front.
	at := 0
	if links[0].entry != e {
		at = upTo(links, e.From-1)
	}
	for links[at].entry != e {
		at++
	}
	copy(links[1:], links[:at])
	links[0] = link{}
	c.byOrigin[e.Origin] = links[1:]
}

// from returns the links of one origin.
func (c *chain) from(r stamp.Region) []link {
	if c.many != nil {
		return c.many.byOrigin[r]
	}
	if c.top.Origin != r {
		return nil
	}
	return []link{{from: c.top.From, peak: c.top.Version, entry: c.top}}
}

// shows reports whether the view admits e's dependencies.
func (v *View) shows(e *Entry) bool {
	return v.At.Covers(&e.Deps) || v.Fresh && e.Homebound && e.Origin == v.Region
}

// stopShort keeps until below deps, in the region where the view is furthest from them.
func (v *View) stopShort(deps, until *stamp.Vector) {
	far := 0
	for r := range deps {
		if deps[r]-v.At[r] > deps[far]-v.At[far] {
			far = r
		}
	}
	until[far] = min(until[far], max(deps[far]-1, v.At[far]))
}

// best returns the highest entry of key that the view shows, if it beats floor.
func (c *chain) best(key []byte, view *View, floor stamp.Version) *Entry {
	switch e := c.top; {
	case !floor.Less(e.Version):
		return nil
	case e.From <= view.At[e.Origin] && view.shows(e) && bytes.Equal(e.Key, key):
		return e
	case c.many == nil:
		return nil
	}
	var best *Entry
	for r, mask := 0, c.many.origins; mask != 0; r, mask = r+1, mask>>1 {
		links := c.many.byOrigin[r]
		for i := upTo(links, view.At[r]) - 1; i >= 0 && floor.Less(links[i].peak); i-- {
			if e := links[i].entry; floor.Less(e.Version) && view.shows(e) && bytes.Equal(e.Key, key) {
				best, floor = e, e.Version
			}
		}
	}
	return best
}

// all yields the entries of key.
func (c *chain) all(key []byte) func(yield func(*Entry) bool) {
	return func(yield func(*Entry) bool) {
		if c == nil || c.many == nil {
			_ = c != nil && bytes.Equal(c.top.Key, key) && yield(c.top)
			return
		}
		for _, links := range &c.many.byOrigin {
			for _, l := range links {
				if bytes.Equal(l.entry.Key, key) && !yield(l.entry) {
					return
				}
			}
		}
	}
}
