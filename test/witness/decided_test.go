package main

import (
	"slices"
	"testing"
)

// shop makes a shopper's call, which is told a number.
func (s *story) shop(k kind, node int, after *Call, key string, number int64, items ...*Call) *Call {
	c := s.add(k, node, after, key)
	c.Number = number
	for _, item := range items {
		c.Items = append(c.Items, item.ID)
	}
	s.now += second // more than the clocks' error
	return c
}

// shopping tells a story with no fault in it, and names its calls.
func shopping(s *story) map[string]*Call {
	c := map[string]*Call{}
	c["first"] = s.shop(addition, east, nil, "cart", 1)
	c["second"] = s.shop(addition, west, nil, "cart", 2)
	c["peek"] = s.shop(peek, south, c["second"], "cart", 2)
	c["copy"] = s.shop(repetition, south, c["first"], "cart", 1)
	s.shop(peek, south, nil, "cart", 0)
	c["look"] = s.shop(look, south, nil, "cart", 2)
	c["silent"] = s.shop(addition, west, nil, "cart", 0)
	c["silent"].Tries[0].Outcome = silent
	c["inventory"] = s.shop(inventory, east, c["look"], "cart", 3, c["first"], c["second"], c["silent"])
	c["item"] = s.shop(lookUp, west, c["inventory"], "item", 1)

	c["hold"] = s.shop(hold, east, nil, "seat", 0)
	c["rival"] = s.shop(hold, west, nil, "seat", int64(c["hold"].ID))
	c["release"] = s.shop(release, east, c["hold"], "seat", 1)
	sale := s.shop(hold, south, nil, "seat", 0)
	c["latecomer"] = s.shop(hold, west, nil, "seat", int64(sale.ID))

	c["lease"] = s.shop(lease, east, nil, "lease", 0)
	c["next lease"] = s.shop(lease, east, nil, "lease", 0)

	s.shop(pass, east, nil, "baton", 1)
	c["guarded"] = s.shop(guarded, west, s.shop(pass, west, nil, "baton", 1), "data", 1)
	c["twins"] = s.shop(twins, south, nil, "pair", 0, c["first"], c["first"])
	c["head"] = s.shop(addition, west, nil, "counter", 1)
	c["tail"] = s.shop(addition, west, c["head"], "counter", 2)
	c["head"].Plain, c["tail"].Plain, c["tail"].Tries = true, true, c["head"].Tries
	return c
}

func TestDoctoredDecisionsAreCaught(t *testing.T) {
	type calls = map[string]*Call
	for _, test := range []struct {
		name   string
		broken []promise
		doctor func(c calls)
	}{
		{"nothing", nil, func(calls) {}},
		{"a lost increment", []promise{countedOnce, inOrder}, func(c calls) { c["second"].Number = 1 }},
		{"a doubled increment", only(countedOnce), func(c calls) { c["look"].Number = 3 }},
		{"a copy that runs again", only(countedOnce), func(c calls) { c["copy"].Number = 2 }},
		{"a stale decision", only(inOrder), func(c calls) { c["look"].Number = 1 }},
		{"a stale read", only(decidedCausal), func(c calls) { c["peek"].Number = 1 }},
		{"a missing dependency", only(decidedCausal), func(c calls) { c["item"].Number = 0 }},
		{"a lock ahead of its data", only(handedOver), func(c calls) { c["guarded"].Number = 0 }},
		{"half a decision", only(together), func(c calls) { c["twins"].Items[1]++ }},
		{"a pipeline out of order", only(inOrder), func(c calls) { c["head"].Number, c["tail"].Number = 2, 1 }},
		{"a lost item", only(cartWhole), func(c calls) { c["inventory"].Items, c["inventory"].Number = c["inventory"].Items[1:], 2 }},
		{"a doubled item", only(cartWhole), func(c calls) { c["inventory"].Items[2] = c["first"].ID }},
		{"a seat held twice", only(heldOnce), func(c calls) { c["rival"].Number = 0 }},
		{"a seat sold twice", only(heldOnce), func(c calls) { c["latecomer"].Number = 0 }},
		{"a hold that vanishes", only(heldOnce), func(c calls) { c["release"].Number = 0 }},
		{"a hold that comes back", only(heldOnce), func(c calls) { c["latecomer"].Number = int64(c["hold"].ID) }},
		{"a lease that ends early", only(heldOnce), func(c calls) { c["next lease"].Tries[0].At = c["lease"].began() + leaseTerm/2 }},
		{"a long token", only(tokenSize), func(c calls) { c["first"].Token = tokenLimit + 1 }},
		{"a slow read", only(inTime), func(c calls) { c["peek"].Tries[0].Took = 2 * readLimit }},
		{"a refused read", only(served), func(c calls) { c["item"].Tries[0].Outcome = "TRYAGAIN" }},
		{"an abort", only(decidedAtLast), func(c calls) { c["silent"].Tries[0].Outcome = "LOST" }},
	} {
		t.Run(test.name, func(t *testing.T) {
			var s story
			test.doctor(shopping(&s))
			s.requireBroken(t, test.broken)
		})
	}
}

func (s *story) requireBroken(t *testing.T, broken []promise) {
	t.Helper()
	r, err := s.save(t).judge()
	if err != nil {
		t.Fatal(err)
	}
	for p, f := range r.verdict {
		if want := slices.Contains(broken, promise(p)); want != (f.broken > 0) {
			t.Errorf("%q: want broken to be %v, and got %q", wording[p][0], want, f.examples)
		}
	}
}
