package main

import (
	"maps"
	"slices"
)

// past is a set of writes. Writes are dealt into lanes, in which each depends on
// the one before, so a count for each lane says which are in it. It is never
// changed in place.
type past []int32

func (p past) count(lane int) int {
	if lane < len(p) {
		return int(p[lane])
	}
	return 0
}

func (p past) has(w *event) bool { return w.place > 0 && p.count(w.lane) >= w.place }

func (p past) union(q past) past {
	if len(p) < len(q) {
		p, q = q, p
	}
	shared := true
	for lane, n := range q {
		if n > p[lane] {
			if shared {
				p, shared = slices.Clone(p), false
			}
			p[lane] = n
		}
	}
	return p
}

// tracer works out every call's causal past from the record alone, with no clock.
type tracer struct {
	*run
	lengths []int         // of each lane
	owned   map[int][]int // each session's lanes
}

func (r *run) trace() {
	t := tracer{run: r, owned: map[int][]int{}}
	for _, e := range r.events {
		t.resolve(e)
	}
}

func (t *tracer) resolve(e *event) {
	if e.visited != nil {
		return
	}
	if e.resolving {
		t.fail(causal, "a read depends on a write that came after it", e)
		return
	}
	e.resolving = true
	visited := map[string]micros{}
	if e.Kind.writes() {
		e.localTo = t.servedIn(e, e.Keys[0])
	}
	for i, id := range e.After {
		parent := t.byID[id]
		t.resolve(parent)
		e.past = e.past.union(parent.past)
		if parent.localTo != e.localTo {
			e.localTo = ""
		}
		if i == 0 && parent.visited != nil {
			visited = parent.visited
		}
		if parent.region != e.region || len(e.After) > 1 {
			visited = withVisits(visited, parent)
		}
	}
	for _, region := range e.far {
		visited = maps.Clone(visited)
		keepLater(visited, region, e.when.To)
	}
	for i := range e.Got {
		w := t.seen(e, i)
		if w != nil && w.Last != 0 {
			w = t.byID[w.Last] // whoever sees a part of an atomic write is owed all
		}
		if w != nil && !e.past.has(w) {
			t.resolve(w)
			e.past = e.past.union(w.past)
		}
	}
	if e.Kind.writes() {
		t.place(e)
	}
	e.visited = visited
}

func withVisits(visited map[string]micros, parent *event) map[string]micros {
	visited = maps.Clone(visited)
	keepLater(visited, parent.region, parent.when.To)
	for region, at := range parent.visited {
		keepLater(visited, region, at)
	}
	return visited
}

func keepLater(times map[string]micros, key string, at micros) {
	if old, ok := times[key]; !ok || at > old {
		times[key] = at
	}
}

// seen returns the write that a read saw. A miss names none, but if the reader
// knew of a value, and the key has only one delete, it saw that.
func (t *tracer) seen(e *event, i int) *event {
	if e.Got[i] != miss {
		return t.source(e, i)
	}
	var only *event
	var knewValue bool
	for _, w := range t.writes[e.Keys[i]] {
		switch {
		case w.Kind != del:
			knewValue = knewValue || e.past.has(w)
		case only != nil:
			return nil
		default:
			only = w
		}
	}
	if !knewValue || only == nil || t.surelyBefore(e, only) {
		return nil
	}
	return only
}

// place puts a write at the end of one of its session's lanes that it can continue.
func (t *tracer) place(w *event) {
	lanes := t.owned[w.Session]
	if i := slices.IndexFunc(lanes, func(lane int) bool { return w.past.count(lane) == t.lengths[lane] }); i >= 0 {
		w.lane = lanes[i]
	} else {
		w.lane = len(t.lengths)
		t.lengths, t.owned[w.Session] = append(t.lengths, 0), append(lanes, w.lane)
	}
	t.lengths[w.lane]++
	w.place = t.lengths[w.lane]
	with := make(past, max(len(w.past), w.lane+1))
	copy(with, w.past)
	with[w.lane] = int32(w.place)
	w.past = with
}
