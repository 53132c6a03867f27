package main

import (
	"fmt"
	"io"
	"text/tabwriter"
)

type promise int

const (
	durable promise = iota
	causal
	snapshots
	spanning
	fresh
	synced
	tokenSize
	noAbort
	inTime
	served
	converged
	agreed
	oneOrder
	confined
	heardAll
	heardFresh
	messagesInOrder
	messagesFresh
	invalidated
	heldOnce
	countedOnce
	inOrder
	cartWhole
	decidedCausal
	handedOver
	together
	decidedAtLast
	promises
)

// wording has each promise, and what is counted for it.
var wording = [promises][2]string{
	durable:   {"1. no acknowledged write is lost", "values read back"},
	causal:    {"2. a read reflects its token's past", "values"},
	snapshots: {"2. MGET is one snapshot", "snapshots"},
	spanning:  {"2. also across scopes", "snapshots"},
	fresh:     {"2. plain reads are fresh", "values"},
	synced:    {"2. a barrier covers its stream's sender", "values"},
	tokenSize: {"2. a token is at most 128 bytes", "tokens"},
	noAbort:   {"3. no call aborts", "calls"},
	inTime:    {"3. a read waits at most 100 ms", "tries"},
	served:    {"3. only victims and crossers are refused", "tries"},
	converged: {"4. replicas converge within 1 s", "values"},
	agreed:    {"4. all regions end the same", "values"},
	oneOrder:  {"4. a key's writes have one order", "keys"},
	confined:  {"a scope's keys stay in its regions", "keys"},

	heardAll:   {"a watch hears each key's last change", "keys"},
	heardFresh: {"an event's token covers its change", "reads"},

	messagesInOrder: {"messages come once, in order, with no gap", "messages"},
	messagesFresh:   {"no message outruns its data", "reads"},
	invalidated:     {"a tracked key is invalidated", "writes"},

	heldOnce:      {"no seat is held twice", "calls"},
	countedOnce:   {"no increment is lost or doubled", "sizes"},
	inOrder:       {"a decision reflects all earlier ones", "decisions"},
	cartWhole:     {"a cart has each item once", "carts"},
	decidedCausal: {"decisions are in a token's past", "reads"},
	handedOver:    {"a lock carries what it guards", "reads"},
	together:      {"a decision's keys change together", "snapshots"},
	decidedAtLast: {"no shopper's call aborts", "calls"},
}

type finding struct {
	checked, broken int
	inconclusive    bool // too much was excused
	moot            bool // the run had no scopes, no decisions, or nobody listening
	remark          string
	examples        []string
}

type verdict [promises]finding

const mostExamples, mostEvidence = 8, 12

func (v *verdict) count(p promise) { v[p].checked++ }

func (v *verdict) note(p promise, format string, args ...any) {
	v[p].remark = fmt.Sprintf(format, args...)
}

func (v *verdict) fail(p promise, what string, evidence ...*event) {
	v[p].broken++
	if v[p].broken > mostExamples {
		return
	}
	for _, e := range evidence[:min(mostEvidence, len(evidence))] {
		if e != nil {
			what += "\n\t" + e.String()
		}
	}
	v[p].examples = append(v[p].examples, what)
}

// print reports whether every promise was both checked and kept.
func (v *verdict) print(out io.Writer) (held bool) {
	for p, f := range v {
		for _, example := range f.examples {
			fmt.Fprintf(out, "%s: %s\n", wording[p][0], example)
		}
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "promise\tverdict\tviolations\tchecked\t")
	held = true
	for p, f := range v {
		word := "held"
		switch {
		case f.broken > 0:
			word, held = "BROKEN", false
		case f.moot:
			continue
		case f.inconclusive:
			word, held = "INCONCLUSIVE", false
		case f.checked == 0:
			word, held = "NOT CHECKED", false
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d %s\t%s\n", wording[p][0], word, f.broken, f.checked, wording[p][1], f.remark)
	}
	return held
}
