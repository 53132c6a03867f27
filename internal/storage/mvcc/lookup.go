package mvcc

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// What a view shows of a key, given its settled record and its chain, which may be nil.
// Nothing here knows where those two came from, or changes them.

// View says which entries a read may show: those with From and Deps within At.
type View struct {
	At stamp.Vector
	// Fresh also shows Region's Homebound entries, whatever their Deps.
	Fresh  bool
	Region stamp.Region
	// Guessed has a bit for each region whose time in At may be one at which it did not serve.
	Guessed uint8
}

// Everything is the view that hides nothing.
var Everything = func() (v View) {
	for r := range v.At {
		v.At[r] = stamp.Never
	}
	return v
}()

// shows reports whether the view admits e's dependencies.
func (v *View) shows(e *Entry) bool {
	return v.At.Covers(&e.Deps) || v.Fresh && e.Homebound && e.Origin == v.Region
}

// admits reports whether it admits e itself too.
func (v *View) admits(e *Entry) bool { return e.From <= v.At[e.Origin] && v.shows(e) }

// find is the Store's Find.
func (c *chain) find(key []byte, settled *Record, view *View) (Record, *Entry) {
	if c == nil {
		return *settled, nil
	}
	return c.judge(key, c.best(key, view, settled), settled, view)
}

// judge returns what the view shows, given its best entry, or nil for the settled record.
func (c *chain) judge(key []byte, e *Entry, settled *Record, view *View) (Record, *Entry) {
	shown := settled
	if e != nil {
		shown = &e.Record
	}
	if shown.Flags != Dead && (c.many != nil || c.top.Flags != 0 || !bare(c.top.History) || settled.Flags != 0 || !bare(settled.History)) {
		var top Record
		top, e = c.applyAims(key, shown, e, settled, view)
		shown = &top
	}
	if shown.Flags == Filled && c.spoilt(key, shown, settled, view) {
		return Tombstone(shown, 0), e
	}
	return *shown, e
}

// best returns the entry of key that beats floor and all others that the view shows, or nil.
func (c *chain) best(key []byte, view *View, floor *Record) (best *Entry) {
	switch e := c.top; {
	case e.Version.Less(floor.Version):
		return nil
	case c.many != nil && e.Version == floor.Version: // it may have settled
	case view.admits(e) && Beats(&e.Record, floor) && bytes.Equal(e.Key, key):
		if c.many == nil || !c.many.tied {
			return e
		}
		best, floor = e, &e.Record
	case c.many == nil:
		return nil
	}
	for _, list := range c.many.lists {
		links := list.links
		for i := upTo(links, view.At[list.lane.origin]) - 1; i >= 0 && !links[i].peak.Less(floor.Version); i-- {
			if links[i].peak == floor.Version && floor.Flags&Dead == 0 && !list.ends && list.lane.kind != retimingLane {
				break // the rest are copies at best
			}
			if e := links[i].entry; Beats(&e.Record, floor) && view.shows(e) && bytes.Equal(e.Key, key) {
				best, floor = e, &e.Record
			}
		}
	}
	return best
}

// keepHidden is the Store's KeepHidden.
func (c *chain) keepHidden(key []byte, record *Record, view *View, until *stamp.Vector) {
	if c == nil {
		return
	}
	shown := record.Version
	_, twin, _ := c.aimsAt(key, record, &Everything)
	if record.Flags == Filled && c.rivalOf(key, record, &Everything) != nil || twin != nil || c.mayAmend(shown) {
		until.Limit(&view.At)
		return
	}
	if !shown.Less(c.top.Version) {
		return
	}
	for _, list := range c.lists() {
		links, r := list.links, list.lane.origin
		next := upTo(links, view.At[r])
		if next < len(links) {
			until[r] = min(until[r], links[next].from-1)
		}
		for i := next - 1; i >= 0 && shown.Less(links[i].peak); i-- {
			if e := links[i].entry; shown.Less(e.Version) {
				view.stopShort(&e.Deps, until)
			}
		}
	}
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

// outline is the Store's OutlineOf.
func (c *chain) outline(key []byte, settled *Record, shown Record, e *Entry, view *View) *Record {
	shown = Repeatable(shown, e)
	if shown.Flags == Dead|Filled && c.spoilt(key, &shown, settled, view) {
		return nil
	}
	return Outline(&shown)
}

// visitMarks visits every copy of the marks that the view shows of key's entries, and that beat a version.
// Visit may raise that.
func (c *chain) visitMarks(key []byte, view *View, above *stamp.Version, visit func(heldMark)) {
	for _, list := range c.lists() {
		if list.lane.kind != markLane && list.lane.kind != retimingLane {
			continue
		}
		links := list.links
		for i := upTo(links, view.At[list.lane.origin]) - 1; i >= 0 && above.Less(links[i].peak); i-- {
			if e := links[i].entry; view.shows(e) && bytes.Equal(e.Key, key) {
				visitMarks(&e.Record, above, visit)
			}
		}
	}
}

func visitMarks(r *Record, above *stamp.Version, visit func(heldMark)) {
	_, data := cutRetiming(r.History)
	for mark, rest, ok := cutMark(data); ok; mark, rest, ok = cutMark(rest) {
		if above.Less(mark.Version) {
			visit(mark)
		}
	}
}

// distinct returns each mark once, in order.
func (ms marks) distinct() (found []Mark) {
	for _, m := range marks(nil).union(ms) {
		found = append(found, m.Mark)
	}
	return slices.Compact(found)
}
