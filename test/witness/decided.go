package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// clockSlack is how far one wrong clock may move the end of a TTL.
const clockSlack = second / 4

// checkDecisions judges the shoppers' calls. One that got no answer may have been decided at any later time.
func (r *run) checkDecisions() {
	for _, p := range []promise{heldOnce, countedOnce, inOrder, cartWhole, decidedCausal, handedOver, together, decidedAtLast} {
		r.verdict[p].moot = len(r.shopping) == 0
	}
	byKey := map[string][]*event{}
	var retried int
	for _, e := range r.shopping {
		byKey[e.Keys[0]] = append(byKey[e.Keys[0]], e)
		r.require(decidedAtLast, !e.Stuck && (e.answered() || e.retryable()), "a call that no retry cured", e)
		if e.answered() && len(e.Tries) > 1 {
			retried++
		}
		switch before := r.parent(e); {
		case !e.answered():
		case e.Kind == lookUp:
			r.require(decidedCausal, e.Number == 1, "an item was in a cart without the write before it", before, e)
		case e.Kind == guarded:
			r.require(handedOver, e.Number == 1, "a baton arrived without the write before it", before, e)
		case e.Kind == twins:
			r.require(together, len(e.Items) == 2 && e.Items[0] == e.Items[1], fmt.Sprint("twins had the sizes ", e.Items), e)
		case e.Kind == addition && e.Plain && before != nil:
			r.require(inOrder, e.Number > before.Number, "a pipeline's increments changed places", before, e)
		}
	}
	r.note(decidedAtLast, "%d were answered on a retry", retried)
	for _, calls := range byKey {
		r.checkSizes(calls)
		r.checkOrder(answers(calls, addition, look))
		r.checkTokens(calls)
		r.checkCarts(calls)
		r.checkHolds(calls)
	}
}

func (r *run) require(p promise, held bool, what string, evidence ...*event) {
	if r.count(p); !held {
		r.fail(p, what, evidence...)
	}
}

// parent returns the call whose token a shopper's call carried, or nil.
func (r *run) parent(e *event) *event {
	if len(e.After) == 0 {
		return nil
	}
	return r.byID[e.After[0]]
}

func ofKind(calls []*event, kinds ...kind) []*event {
	return slices.DeleteFunc(slices.Clone(calls), func(e *event) bool { return !slices.Contains(kinds, e.Kind) })
}

func answers(calls []*event, kinds ...kind) []*event {
	return slices.DeleteFunc(ofKind(calls, kinds...), func(e *event) bool { return !e.answered() })
}

// checkSizes requires that each addition has a size of its own, and that no size is more than was added.
func (r *run) checkSizes(calls []*event) {
	added, told := ofKind(calls, addition), map[int64]*event{}
	for _, e := range answers(calls, addition, repetition, look, peek, inventory) {
		sent := sort.Search(len(added), func(i int) bool { return added[i].when.From > e.when.To })
		r.require(countedOnce, e.Number <= int64(sent), fmt.Sprint("only ", sent, " additions had been sent"), e)
		switch first := r.parent(e); {
		case e.Kind == addition && told[e.Number] != nil:
			r.fail(countedOnce, "two additions got one size", told[e.Number], e)
		case e.Kind == addition:
			told[e.Number] = e
		case e.Kind == repetition && first.answered() && first.Number != e.Number:
			r.fail(countedOnce, "a copy got another reply", first, e)
		}
	}
}

// reflects reports whether e's size takes in that of an earlier call.
func (e *event) reflects(earlier int64) bool {
	return e.Number > earlier || e.Number == earlier && e.Kind != addition
}

// checkOrder requires that a decision reflects all that had been answered when it began.
func (r *run) checkOrder(decisions []*event) {
	ended := slices.SortedFunc(slices.Values(decisions), func(a, b *event) int { return cmp.Compare(a.when.To, b.when.To) })
	var highest *event
	var size int64
	for _, e := range decisions {
		for ; ended[0].when.To < e.when.From; ended = ended[1:] {
			if ended[0].Number > size {
				highest, size = ended[0], ended[0].Number
			}
		}
		r.require(inOrder, e.reflects(size), "a decision missed an earlier one", highest, e)
	}
}

// checkTokens requires that a read reflects the last size that its token had met.
func (r *run) checkTokens(calls []*event) {
	for _, e := range answers(calls, peek, inventory) {
		if met := r.parent(e); met != nil && met.Keys[0] == e.Keys[0] {
			r.require(decidedCausal, e.reflects(met.Number), "a read missed a decision in its past", met, e)
		}
	}
}

// checkCarts requires that a cart of any size has just the items that were added up to there.
func (r *run) checkCarts(calls []*event) {
	added := ofKind(calls, addition)
	for _, e := range answers(calls, inventory) {
		r.count(cartWhole)
		items, known := slices.Sorted(slices.Values(e.Items)), 0
		for _, a := range added {
			_, there := slices.BinarySearch(items, a.ID)
			if there {
				known++
			}
			if a.answered() && there != (a.Number <= e.Number) {
				r.fail(cartWhole, "an item is missing, or there before its turn", a, e)
			}
		}
		if known != len(items) {
			r.fail(cartWhole, "an item is there twice, or was never added", e)
		}
	}
}

// checkHolds requires that no two holds of a seat were surely in force at once, and that
// whoever was refused was told of a holder that it may have had.
func (r *run) checkHolds(calls []*event) {
	released := map[*event]*event{}
	for _, e := range ofKind(calls, release) {
		released[r.parent(e)] = e
		r.require(heldOnce, !e.answered() || e.Number == 1, "a hold was gone before its release", r.parent(e), e)
	}
	// lasts returns the first time at which a hold may have ended.
	lasts := func(h *event) micros {
		switch {
		case h.Kind == lease:
			return h.when.From + leaseTerm - clockSlack
		case released[h] != nil:
			return released[h].when.From
		}
		return unbounded
	}
	var granted []*event
	for _, e := range answers(calls, hold, lease) {
		if e.Number != 0 {
			h := r.byID[ref(e.Number)]
			end := released[h]
			mayHold := h != nil && h != e && h.Kind == e.Kind && h.Keys[0] == e.Keys[0] && h.Number == 0 && !r.surelyBefore(e, h)
			r.require(heldOnce, mayHold && (end == nil || !end.answered() || !r.surelyBefore(end, e)), "a seat was refused for a hold that was not in force", h, end, e)
			continue
		}
		r.count(heldOnce)
		for _, h := range granted {
			if e.when.To < lasts(h) && h.when.To < lasts(e) {
				r.fail(heldOnce, "a seat was held twice", h, released[h], e, released[e])
			}
		}
		granted = append(granted, e)
	}
}
