package main

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"
)

// keyWrites is a key's writes, lane by lane and each lane in order.
type keyWrites [][]*event

func byLane(writes []*event) (lanes keyWrites) {
	writes = slices.SortedFunc(slices.Values(writes), func(a, b *event) int { return cmp.Or(a.lane-b.lane, a.place-b.place) })
	for i, w := range writes {
		if i == 0 || w.lane != writes[i-1].lane {
			lanes = append(lanes, nil)
		}
		lanes[len(lanes)-1] = append(lanes[len(lanes)-1], w)
	}
	return lanes
}

// latest yields each lane's last write of a set that holds, with any write, those
// before it. Fills beat nothing, so it gives one only for want of another.
func (lanes keyWrites) latest(in func(*event) bool) iter.Seq[*event] {
	return func(yield func(*event) bool) {
		for _, lane := range lanes {
			n := sort.Search(len(lane), func(i int) bool { return !in(lane[i]) })
			if n > 1 && lane[n-1].Kind == fill {
				n--
			}
			if n > 0 && !yield(lane[n-1]) {
				return
			}
		}
	}
}

// replaces reports whether v must beat w, which is another write to its key.
func replaces(v, w *event) bool { return v.Kind != fill && (w.Kind == fill || v.past.has(w)) }

func (e *event) isSnapshot() bool { return len(e.Keys) > 1 && e.Kind != listing }

// snapshotPromise counts snapshots that span scopes apart from the many that do not.
func (e *event) snapshotPromise() promise {
	first, _ := splitKey(e.Keys[0])
	if slices.ContainsFunc(e.Keys, func(key string) bool { prefix, _ := splitKey(key); return prefix != first }) {
		return spanning
	}
	return snapshots
}

// checkAnswers judges every value that was read. Nothing excuses a wrong one.
func (r *run) checkAnswers() {
	r.trace()
	keys := map[string]keyWrites{}
	for key, writes := range r.writes {
		keys[key] = byLane(writes)
	}
	for _, e := range r.events {
		if e.Got == nil {
			continue
		}
		var carried past
		for _, id := range e.After {
			carried = carried.union(r.byID[id].past)
		}
		snapshot := e.snapshotPromise()
		if e.isSnapshot() {
			r.count(snapshot)
		}
		for i, key := range e.Keys {
			if e.Kind == listing && !r.scopeOf(key).keptIn(e.region) {
				r.checkConfined(e, i)
			} else {
				r.checkValue(e, i, keys[key], carried, snapshot)
			}
		}
	}
	for key, lanes := range keys {
		r.count(oneOrder)
		if ring := lanes.findRing(); ring != nil {
			r.fail(oneOrder, "no one order of the writes to "+key+" explains its reads", ring...)
		}
	}
}

func (r *run) checkValue(e *event, i int, lanes keyWrites, carried past, snapshot promise) {
	own := causal
	if e.Kind == readBack {
		own = durable
	} else if r.followsBarrier(e) {
		own = synced
	}
	r.count(own)
	w := r.source(e, i)
	if w == nil && e.Got[i] != miss {
		r.fail(own, "a value that nobody wrote to "+e.Keys[i], e)
		return
	}
	judge := func(p promise, owed func(*event) bool) (right bool) {
		var missed *event
		if w != nil {
			missed = lanes.checkHit(e, w, owed)
		} else {
			missed = r.checkMiss(e, lanes, owed)
		}
		if missed != nil {
			r.fail(p, fmt.Sprintf("%s was read as %d, in spite of a write", e.Keys[i], e.Got[i]), w, missed, e)
		}
		return missed == nil
	}
	owed := carried.has
	if e.Kind == readBack {
		// No token names a plain write, but the recorder's own have had time to arrive.
		owed = func(v *event) bool { return carried.has(v) || v.Plain && v.from == e.from && v.answered() }
	}
	if !judge(own, owed) || e.isSnapshot() && !judge(snapshot, e.past.has) || !e.Plain {
		return
	}
	// The record cannot tell when another region's writes arrived, so a plain read
	// is held only to writes that depend on none.
	region := r.servedIn(e, e.Keys[i])
	acknowledged := func(v *event) bool { return v.localTo == region && v.answered() && r.surelyBefore(v, e) }
	for range lanes.latest(acknowledged) {
		r.count(fresh)
		judge(fresh, acknowledged)
		break
	}
}

// checkHit returns an owed write that replaced w. The other owed ones lost to w.
func (lanes keyWrites) checkHit(read, w *event, owed func(*event) bool) *event {
	for v := range lanes.latest(owed) {
		switch {
		case v == w || v.Kind == fill:
		case replaces(v, w):
			return v
		case !w.past.has(v) && w.beats[v] == nil:
			if w.beats == nil {
				w.beats = map[*event]*event{}
			}
			w.beats[v] = read
		}
	}
	return nil
}

// checkMiss returns an owed value, unless a delete that had been sent may have beaten them all.
func (r *run) checkMiss(read *event, lanes keyWrites, owed func(*event) bool) (value *event) {
	var replaced past
	for v := range lanes.latest(owed) {
		if v.Kind != del {
			value = v
		}
		if v.Kind == set {
			replaced = replaced.union(v.past)
		}
	}
	if value == nil {
		return nil
	}
	for _, lane := range lanes {
		for _, d := range lane[sort.Search(len(lane), func(i int) bool { return !replaced.has(lane[i]) }):] {
			if r.surelyBefore(read, d) {
				break
			}
			if d.Kind == del {
				return nil
			}
		}
	}
	return value
}

// findRing looks for writes that must each beat the next. It returns each, with
// the read that showed it if they are concurrent.
func (lanes keyWrites) findRing() (ring []*event) {
	const onPath, done = 1, 2
	state := map[*event]int{}
	var path []*event
	var visit func(w *event)
	visit = func(w *event) {
		if ring != nil || state[w] == done || w.Kind == fill {
			return
		}
		if state[w] == onPath {
			loop := path[slices.Index(path, w):]
			for i, v := range loop {
				ring = append(ring, v, v.beats[loop[(i+1)%len(loop)]])
			}
			return
		}
		path, state[w] = append(path, w), onPath
		for v := range w.beats {
			visit(v)
		}
		for v := range lanes.latest(func(v *event) bool { return v != w && w.past.has(v) }) {
			visit(v)
		}
		path, state[w] = path[:len(path)-1], done
	}
	for _, lane := range lanes {
		for _, w := range lane {
			visit(w)
		}
	}
	return ring
}
