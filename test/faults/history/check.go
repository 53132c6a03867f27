package history

import (
	"cmp"
	"math/big"
	"slices"
	"time"
)

// past is a set of writes, with a bit for each. It is never changed in place.
type past struct{ bits *big.Int }

var nothing = past{new(big.Int)}

func (p past) has(w *write) bool  { return p.bits.Bit(w.bit) == 1 }
func (p past) union(q past) past  { return past{new(big.Int).Or(p.bits, q.bits)} }
func (p past) common(q past) past { return past{new(big.Int).And(p.bits, q.bits)} }

type write struct {
	*Op
	bit int
	// closure is the write itself and all that it depends on.
	closure past
	// local is true if all of closure was written in the write's own region.
	local bool
	// beats holds the writes to the key that this one must win against, each
	// with the operation that showed it.
	beats map[*write]*Op
}

func (w *write) overwrites(v *write) bool { return w != v && w.closure.has(v) }

type checker struct {
	byKey      map[string][]*write // in the order that they began
	byValue    map[[2]string]*write
	byRegion   map[string]*big.Int
	writes     int
	violations []Violation
}

// Check returns every wrong answer in ops.
func Check(ops []Op) []Violation {
	c := checker{byKey: map[string][]*write{}, byValue: map[[2]string]*write{}, byRegion: map[string]*big.Int{}}
	// A write may be seen from the moment it is sent, and a read may reflect
	// anything sent before its answer came.
	at := func(i int) time.Duration {
		if ops[i].Kind == Read {
			return ops[i].Ended
		}
		return ops[i].Began
	}
	order := make([]int, len(ops))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(at(i), at(j)) })

	after := make([]past, len(ops))
	for _, i := range order {
		p := nothing
		for _, parent := range ops[i].After {
			p = p.union(after[parent])
		}
		if op := &ops[i]; op.Kind == Read {
			after[i] = c.read(op, p)
		} else {
			after[i] = c.write(op, p)
		}
	}
	for key, writes := range c.byKey {
		if evidence := findCycle(writes); evidence != nil {
			c.report(Disordered, key, evidence...)
		}
	}
	return c.violations
}

func (c *checker) report(f Fault, key string, evidence ...*Op) {
	c.violations = append(c.violations, Violation{f, key, evidence})
}

func (c *checker) write(op *Op, before past) past {
	key := op.Keys[0]
	w := &write{Op: op, bit: c.writes, closure: past{new(big.Int).SetBit(before.bits, c.writes, 1)}, beats: map[*write]*Op{}}
	c.writes++
	region := cmp.Or(c.byRegion[op.Region], new(big.Int))
	c.byRegion[op.Region] = region.SetBit(region, w.bit, 1)
	w.local = new(big.Int).AndNot(w.closure.bits, region).Sign() == 0
	for _, v := range c.byKey[key] {
		if before.has(v) || op.Acknowledged && owedTo(op, v) {
			w.beats[v] = op
		}
	}
	c.byKey[key] = append(c.byKey[key], w)
	if op.Kind == Set {
		c.byValue[[2]string{key, op.Values[0]}] = w
	}
	if !op.Acknowledged {
		return before
	}
	return w.closure
}

// owedTo reports whether op is a plain command that must take w into account.
// The record cannot tell when another region's writes arrived, so it leaves out
// the writes that depend on any.
func owedTo(op *Op, w *write) bool {
	return op.Plain && w.Acknowledged && w.local && w.Region == op.Region && w.Ended < op.Began
}

func (c *checker) read(op *Op, before past) past {
	p := before
	found := make([]*write, len(op.Keys))
	for i, key := range op.Keys {
		if w := c.byValue[[2]string{key, op.Values[i]}]; w != nil {
			found[i] = w
			if !p.has(w) {
				p = p.union(w.closure)
			}
		} else if op.Values[i] != Miss {
			c.report(Invented, key, op)
		}
	}
	for i, key := range op.Keys {
		if op.Values[i] == Miss {
			p = c.miss(op, key, before, p)
		}
	}
	for i, w := range found {
		if w != nil {
			c.hit(op, op.Keys[i], w, before, p)
		}
	}
	return p
}

// blame says why op had to reflect v: because of its session's past, the rest of
// its snapshot, or the promise of plain commands.
func blame(v *write, before, snapshot past, inSession Fault) Fault {
	switch {
	case before.has(v):
		return inSession
	case snapshot.has(v):
		return Torn
	}
	return NotFresh
}

func (c *checker) hit(op *Op, key string, w *write, before, snapshot past) {
	for _, v := range slices.Backward(c.byKey[key]) {
		switch {
		case v == w || !snapshot.has(v) && !owedTo(op, v):
		case v.overwrites(w) && v.Kind == Delete:
			c.report(blame(v, before, snapshot, Resurrected), key, w.Op, v.Op, op)
			return
		case v.overwrites(w):
			c.report(blame(v, before, snapshot, Stale), key, w.Op, v.Op, op)
			return
		case w.beats[v] == nil:
			w.beats[v] = op
		}
	}
}

// miss needs a delete that no value known to the reader overwrote, if it knows
// any. It does not name which, so the reader learns only what all of them share.
func (c *checker) miss(op *Op, key string, before, snapshot past) past {
	var latest *write
	overwritten := nothing
	for _, v := range slices.Backward(c.byKey[key]) {
		if v.Kind == Set && !overwritten.has(v) && (snapshot.has(v) || owedTo(op, v)) {
			latest, overwritten = cmp.Or(latest, v), overwritten.union(v.closure)
		}
	}
	if latest == nil {
		return snapshot
	}
	var shared *past
	for _, d := range c.byKey[key] {
		if d.Kind == Delete && !overwritten.has(d) {
			shared = new(d.closure.common(*cmp.Or(shared, &d.closure)))
		}
	}
	if shared == nil {
		c.report(blame(latest, before, snapshot, FalseMiss), key, latest.Op, op)
		return snapshot
	}
	return snapshot.union(*shared)
}
