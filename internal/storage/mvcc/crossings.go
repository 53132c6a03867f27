package mvcc

import (
	"bytes"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A write and a result cross if each is made before the other has arrived. The write has the higher version,
// but the result may overrule it. No order of versions can say so, and the key's home writes the result
// again, above the write; see package decider. Until that arrives, a replica that has both shows the result.

// Overrules reports whether a result is to stay, although a record has the higher version. That is so for
// a message's write from before its date, and a delete that was logged before its value was created or deleted. Both fit in
// ahead of the result. So does a fill, unless it follows another write.
func Overrules(result, r *Record) bool {
	if Decided(r) || !Outdates(result, r.Version) {
		return false
	}
	return r.Flags&Filled != 0 || OfMessage(r) || r.Flags == Dead && r.Expires != 0 && r.Expires < DatesOf(result).Created.Time && !Evicted(r)
}

// Crossings has the results that a Store has lost, or is about to, to writes that they overrule.
// It also keeps the changes of TTL that results have missed; see missedretimings.go.
type Crossings struct {
	byKey map[string]*crossing
	// turns has each key once, in the order in which Tend comes to them.
	turns  []string
	latest stamp.Time
	// stable is at or below the Stable of each. Passing is that of the ones which Tend has kept in this round, of which left are to come.
	stable, passing stamp.Time
	left            int

	retimings missedRetimings

	// Changed, if set, is told each change but those that Redo makes.
	Changed func(*CrossingChange)
}

// crossing has one key's results, in order, since a reader's view may not show the last.
type crossing struct {
	results []KeptResult
	Wait
}

// Wait is how long a crossing has waited for its home.
type Wait struct {
	// Since is when its last record came. Until is zero, unless the caller of Tend has set it since.
	Since, Until stamp.Time
	// Stable is a time through which the replica had settled every write before that record came.
	Stable stamp.Time
	// The rest is for the caller of Tend. Home is the region that it has waited for from a time on, if that is not zero.
	// Abroad says that this is another, and the crossing then does not count in the Stable of all.
	Home   stamp.Region
	From   stamp.Time
	Abroad bool
}

// KeptResult is one result of a crossing.
type KeptResult struct {
	// Entry has no stamp if the result had settled.
	*Entry
	// Limit, unless zero, is the lowest write that was right to replace it. It overrules none from there on.
	Limit stamp.Version
	// Highest is the highest delete that it has overruled. Another copy of that may be logged later.
	Highest stamp.Version
}

func (k *KeptResult) overrules(r *Record) bool {
	return (r.Version == k.Highest && k.Version.Less(r.Version) || Overrules(&k.Record, r)) && (k.Limit == stamp.Version{} || r.Version.Less(k.Limit))
}

// meet takes another record of the key.
func (k *KeptResult) meet(r *Record) {
	if Decided(r) {
		return
	}
	switch h := historyOf(r); {
	case r.Flags&Filled != 0 || h.ofMessage:
		if k.giveWayTo(h.valued); h.ordinaryLoggedAt() >= DatesOf(&k.Record).Created.Time {
			k.giveWayTo(h.ordinary) // even if it is a delete
		}
	case k.overrules(r), r.Flags == Dead && r.Version.Less(k.Highest):
		// The deletes that it has replaced fit in ahead of it.
		if k.giveWayTo(h.valued); k.Highest.Less(r.Version) {
			k.Highest = r.Version
		}
	default:
		k.giveWayTo(r.Version)
	}
}

// meetAll takes first the deletes that it overrules, since a later copy of one would pass for a later delete.
func (k *KeptResult) meetAll(held []*Entry) {
	for _, first := range [...]bool{true, false} {
		for _, e := range held {
			if Overrules(&k.Record, &e.Record) == first {
				k.meet(&e.Record)
			}
		}
	}
}

func (k *KeptResult) giveWayTo(write stamp.Version) {
	if k.Version.Less(write) && (k.Limit == stamp.Version{} || write.Less(k.Limit)) {
		k.Limit = write
	}
}

// Any reports whether it has a result.
func (c *Crossings) Any() bool { return len(c.turns) > 0 }

// Len returns how many keys have one.
func (c *Crossings) Len() int { return len(c.turns) }

// Latest returns a time that covers the creation of each result that was noted, or zero if none was.
// No delete that is logged from then on is overruled by them.
func (c *Crossings) Latest() stamp.Time { return c.latest }

// Cover raises that time, for results that the store has had without a note.
func (c *Crossings) Cover(t stamp.Time) { c.latest = max(c.latest, t) }

// Concern reports whether Note, or a search for a missed change of TTL, could make anything of a record.
func (c *Crossings) Concern(r *Record) bool {
	return Decided(r) || c.latest != 0 && (len(r.History) > 0 || c.Any() || r.Flags == Dead && r.Expires < c.latest)
}

// Stable returns a time that is at or below the Stable of each, but for those that Tend has found Abroad.
func (c *Crossings) Stable() stamp.Time {
	if !c.Any() {
		return stamp.Never
	}
	return c.stable
}

// Forget drops them all.
func (c *Crossings) Forget() {
	c.forgetResults()
	c.retimings = missedRetimings{}
}

func (c *Crossings) forgetResults() { c.byKey, c.turns, c.left = nil, nil, 0 }

// Note takes a record just before the store does. Its entry is nil if it has settled elsewhere.
func (c *Crossings) Note(s *Store, hash uint64, key []byte, r *Record, e *Entry, wait Wait) {
	x := c.byKey[string(key)]
	isNew := x == nil
	switch {
	case Decided(r):
		c.latest = max(c.latest, DatesOf(r).Created.Time, 1)
		x = c.noteResult(s, x, hash, key, r, e)
	case x != nil && x.last().Limit == r.Version && r.Flags == Dead && Overrules(&x.last().Record, r):
		c.rejudge(s, x, r)
		isNew = true
	case x != nil:
		if x.meet(r); !x.last().overrules(r) {
			wait = x.Wait
		}
	case r.Flags&Filled != 0, OfMessage(r), r.Flags == Dead && r.Expires < c.latest:
		x = c.noteWrite(s, hash, key, r)
	}
	if x == nil {
		return
	}
	c.setWait(x, wait)
	if !isNew && !Decided(r) && r.Version.Time != 0 {
		c.tell(x, KeptResult{Entry: &Entry{Key: key, Record: Record{Version: r.Version, Expires: r.Expires, Flags: r.Flags, History: r.History}}})
	}
	changed := x.results
	if !isNew {
		changed = x.copiesOf(r.Version)
	}
	for _, k := range changed {
		c.tell(x, k)
	}
}

// copiesOf returns the results of one version. A busy key has thousands of others during an export.
func (x *crossing) copiesOf(version stamp.Version) []KeptResult {
	first, _ := slices.BinarySearchFunc(x.results, version, func(o KeptResult, v stamp.Version) int { return compareVersions(o.Version, v) })
	end := first
	for end < len(x.results) && x.results[end].Version == version {
		end++
	}
	return x.results[first:end]
}

// rejudge is for a delete that is overruled, though a later copy of it came first and was given way to.
func (c *Crossings) rejudge(s *Store, x *crossing, r *Record) {
	last := x.last().Entry
	s.RecallAbsent(last.Hash, last.Key)
	s.unspill(last.Hash, &Everything, r.Version)
	held := append(s.allOf(last.Hash, last.Key, nil), &Entry{Record: *r})
	for i := range x.results {
		if k := &x.results[i]; k.Limit == r.Version {
			k.Limit = stamp.Version{}
			k.meetAll(held)
		}
	}
	c.tell(x, KeptResult{Entry: &Entry{Key: last.Key}}) // so that a replay drops the old limits
}

func (c *Crossings) setWait(x *crossing, wait Wait) {
	x.Wait, c.stable, c.passing = wait, min(c.stable, wait.Stable), min(c.passing, wait.Stable)
}

func (x *crossing) meet(r *Record) {
	for i := range x.results {
		x.results[i].meet(r)
	}
}

// noteResult returns the key's crossing, which may be nil as x may.
func (c *Crossings) noteResult(s *Store, x *crossing, hash uint64, key []byte, r *Record, e *Entry) *crossing {
	top, topEntry := s.Find(hash, key, &Everything)
	if top.Version.Time == 0 && !s.archive.Empty() && s.RecallAbove(hash, key, r.Version) {
		top, topEntry = s.Find(hash, key, &Everything)
	}
	if x == nil && !r.Version.Less(top.Version) {
		return nil
	}
	kept := KeptResult{Entry: entryOf(key, r, e)}
	if r.Version.Less(top.Version) {
		// A mend has its result's dates. Any later result would bring all of a busy key's into memory.
		if Overrules(r, &top) || Decided(&top) && DatesOf(&top) == DatesOf(r) {
			s.unspill(hash, &Everything, r.Version) // a write between the two may be on disk
			_, topEntry = s.Find(hash, key, &Everything)
		}
		held := s.allOf(hash, key, topEntry)
		kept.meetAll(held)
		if x == nil && !slices.ContainsFunc(held, func(other *Entry) bool { return kept.overrules(&other.Record) }) {
			return nil
		} else if x == nil {
			x = c.begin(key, resultsAround(held, r.Version), held)
		}
	}
	x.add(kept, &s.Horizon)
	return x
}

// noteWrite is for a key that has no crossing. Its highest record may be one that no view shows yet.
func (c *Crossings) noteWrite(s *Store, hash uint64, key []byte, r *Record) *crossing {
	top, topEntry := s.Find(hash, key, &Everything)
	if top.Version.Less(r.Version) && (!Decided(&top) || !Overrules(&top, r)) {
		return nil
	}
	held := s.allOf(hash, key, topEntry)
	results := resultsAround(held, r.Version)
	if !slices.ContainsFunc(results, func(e *Entry) bool { return Overrules(&e.Record, r) }) {
		return nil
	}
	if s.hasSpilled() { // a write between them may be on disk
		s.unspill(hash, &Everything, results[0].Version)
		_, topEntry = s.Find(hash, key, &Everything)
		held = s.allOf(hash, key, topEntry)
		if results = resultsAround(held, r.Version); len(results) == 0 {
			return nil
		}
	}
	return c.begin(key, results, append(held, &Entry{Record: *r}))
}

func (c *Crossings) begin(key []byte, results, held []*Entry) *crossing {
	x := new(crossing)
	held = slices.DeleteFunc(held, func(e *Entry) bool { return Decided(&e.Record) })
	for _, e := range results {
		kept := KeptResult{Entry: e}
		if e.Key == nil {
			kept.Entry = entryOf(key, &e.Record, nil)
		}
		kept.meetAll(held)
		x.results = append(x.results, kept)
	}
	if c.byKey == nil {
		c.byKey, c.stable, c.passing = map[string]*crossing{}, stamp.Never, stamp.Never
	}
	c.byKey[string(key)], c.turns = x, append(c.turns, string(key))
	return x
}

func (x *crossing) last() *KeptResult { return &x.results[len(x.results)-1] }

// entryOf returns one that can be kept, for a record whose own may be nil.
func entryOf(key []byte, r *Record, e *Entry) *Entry {
	if e == nil {
		e = &Entry{Record: *r}
		e.Own(key, r.Value)
	}
	return e
}

// add keeps each copy of a result, since a view may show only the one that was stamped first.
// It drops the results that every view has a later one for.
func (x *crossing) add(k KeptResult, horizon *stamp.Vector) {
	i, _ := slices.BinarySearchFunc(x.results, k.Version, func(o KeptResult, v stamp.Version) int { return compareVersions(o.Version, v) })
	isNew := true
	for ; i < len(x.results) && x.results[i].Version == k.Version; i++ {
		o := &x.results[i]
		if o.giveWayTo(k.Limit); o.Highest.Less(k.Highest) {
			o.Highest = k.Highest
		}
		k.Limit, k.Highest = o.Limit, o.Highest
		isNew = isNew && !o.showsWith(k.Entry)
	}
	if isNew {
		x.results = slices.Insert(x.results, i, k)
	}
	for settled := (View{At: *horizon}); len(x.results) > 1 && settled.admits(x.results[1].Entry); {
		x.results = x.results[1:]
	}
}

// showsWith reports whether every view that admits o admits e.
func (e *Entry) showsWith(o *Entry) bool {
	return e.From == 0 || e.Origin == o.Origin && e.From <= o.From && o.Deps.Covers(&e.Deps) && (e.Homebound || !o.Homebound)
}

// allOf returns a key's entries, given its highest, which may have spilled. One with no key
// stands for the settled record, and is good until the store changes.
func (s *Store) allOf(hash uint64, key []byte, top *Entry) (held []*Entry) {
	if settled, found := s.settled.Get(hash, key); found {
		held = append(held, &Entry{Record: settled})
	}
	for _, list := range s.chainOf(hash, key).lists() {
		for _, l := range list.links {
			if bytes.Equal(l.entry.Key, key) {
				held = append(held, l.entry)
			}
		}
	}
	if top != nil && !slices.ContainsFunc(held, top.same) {
		held = append(held, top.Detached())
	}
	return held
}

// resultsAround returns, in order, those that lead up to a version with no other write between, and all above it.
func resultsAround(held []*Entry, version stamp.Version) (results []*Entry) {
	var written stamp.Version
	for _, e := range held {
		if Decided(&e.Record) {
			results = append(results, e)
		} else if written.Less(e.Version) && e.Version.Less(version) {
			written = e.Version
		}
	}
	slices.SortFunc(results, func(a, b *Entry) int { return compareVersions(a.Version, b.Version) })
	return slices.DeleteFunc(results, func(e *Entry) bool { return e.Version.Less(written) })
}

// Overruling returns the result that a view is to show in place of what the store has for it, or nil.
func (c *Crossings) Overruling(key []byte, shown *Record, view *View) *Entry {
	x := c.byKey[string(key)]
	if x == nil {
		return nil
	}
	for _, k := range slices.Backward(x.results) {
		if !view.admits(k.Entry) {
			continue
		}
		if k.overrules(shown) {
			return k.Entry
		}
		break
	}
	return nil
}

// Tend goes through so many keys. It forgets one whose crossing no view can show any more, or that keep does not want.
func (c *Crossings) Tend(s *Store, budget int, keep func(result *Entry, wait *Wait, mended bool) bool) {
	settled := View{At: s.Horizon}
	for range min(budget, len(c.turns)) {
		name := c.turns[0]
		if c.left == 0 {
			c.left, c.passing = len(c.turns), stamp.Never
		}
		c.turns = c.turns[1:]
		x := c.byKey[name]
		last := x.last()
		if x.Until != 0 { // what ends it may be a tombstone on disk
			s.RecallAbsent(last.Hash, last.Key)
		}
		shown, _ := s.FindInMemory(last.Hash, last.Key, &settled)
		top, _ := s.FindInMemory(last.Hash, last.Key, &Everything)
		// A key with no record may have the write's tombstone on disk.
		over := settled.admits(last.Entry) && !last.overrules(&shown) && (last.Version.Less(shown.Version) || last.Version == top.Version && !s.hasSpilled())
		if over || Decided(&shown) && last.Version == top.Version && s.hasOnlyResults(last.Entry) || !keep(last.Entry, &x.Wait, last.Version == top.Version && !s.hasSpilled()) {
			s.tapKey(last.Key)
			delete(c.byKey, name)
			c.tell(x, KeptResult{Entry: &Entry{Key: last.Key}})
		} else {
			c.turns = append(c.turns, name)
			if !x.Abroad {
				c.setWait(x, x.Wait)
			}
		}
		if c.left--; c.left == 0 {
			c.stable = c.passing
		}
	}
	if len(c.turns) == 0 {
		c.forgetResults()
	}
}

// hasOnlyResults reports whether no other record of an entry's key is in the store. A busy key's last result never settles.
//
// It takes the lanes side by side, since the write that crossed is among the first of its own, and the home's may be long.
func (s *Store) hasOnlyResults(e *Entry) bool {
	if settled, found := s.settled.Get(e.Hash, e.Key); s.hasSpilled() || found && !Decided(&settled) {
		return false
	}
	lists := s.chainOf(e.Hash, e.Key).lists()
	for i, more := 0, true; more; i++ {
		more = false
		for j := range lists {
			if links := lists[j].links; i < len(links) {
				if more = true; !Decided(&links[i].entry.Record) && bytes.Equal(links[i].entry.Key, e.Key) {
					return false
				}
			}
		}
	}
	return true
}

// Ruled is a Store as readers see it, with its Crossings.
type Ruled struct {
	*Store
	Crossings *Crossings
}

// Find is as the Store's.
func (r Ruled) Find(hash uint64, key []byte, view *View) (Record, *Entry) {
	if r.Crossings.byKey[string(key)] != nil {
		r.RecallAbsent(hash, key)
	}
	shown, e := r.Store.Find(hash, key, view)
	switch result := r.Crossings.Overruling(key, &shown, view); {
	case result == nil:
		return shown, e
	case result.From == 0:
		return result.Record, nil
	default:
		return result.Record, result
	}
}

// Show is as the Store's.
func (r Ruled) Show(hash uint64, key []byte, view *View, shown *Record, _ *Entry) (e *Entry) {
	*shown, e = r.Find(hash, key, view)
	return e
}

// Marks leaves out those that an overruled write has replaced.
func (r Ruled) Marks(hash uint64, key []byte, view *View, above stamp.Version) []Mark {
	if shown, _ := r.Store.Find(hash, key, view); above.Less(shown.Version) {
		above = shown.Version
	}
	return r.Store.Marks(hash, key, view, above)
}

// KeepHidden allows no later view of a key that has a crossing.
func (r Ruled) KeepHidden(hash uint64, key []byte, record *Record, view *View, until *stamp.Vector) {
	if r.Crossings.byKey[string(key)] != nil {
		until.Limit(&view.At)
	}
	r.Store.KeepHidden(hash, key, record, view, until)
}
