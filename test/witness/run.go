package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// event is a call, with what the checks have worked out about it.
type event struct {
	*Call
	from         *record
	node, region string
	// when holds the whole call, on recorder 0's clock.
	when span
	// far has the other regions that may have served it, for keys of their scopes or a barrier.
	far []string

	resolving bool
	// past holds the writes that the call's answer depends on, and a write itself.
	past past
	// visited has the last time at which the call's token was in each region, on
	// recorder 0's clock.
	visited map[string]micros
	// localTo is the region that made a write, if it depends on nothing but writes made there.
	localTo string

	// A write is number place, from 1, of its lane.
	lane, place int
	// beats holds concurrent writes that lost to this one, each with the read that showed it.
	beats map[*event]*event
}

func (e *event) String() string {
	const most = 6
	text := fmt.Sprintf("call %d of session %d: %s %s", e.ID, e.Session, e.Kind, strings.Join(e.Keys[:min(most, len(e.Keys))], " "))
	if e.Plain {
		text += " (plain)"
	}
	if e.Got != nil {
		text += fmt.Sprint(" = ", e.Got[:min(most, len(e.Got))])
	}
	if e.Kind.shops() {
		text += fmt.Sprint(" = ", e.Number)
	}
	return fmt.Sprintf("%s, on %s from %v to %v by recorder %d %s", text, e.node, e.began(), e.ended(), e.from.Index, e.last().Outcome)
}

// run is the merged records of all recorders.
type run struct {
	start   int64
	records []*record // by index
	nodes   []clusterfile.Node
	events  []*event // by when they began
	byID    map[ref]*event
	writes  map[string][]*event // by key
	scopes  map[string]scope    // by prefix
	// shopping has the shoppers' calls, which events lacks, in the same order.
	shopping []*event
	clocks
	verdict
}

func newRun(records []*record, skew micros) (*run, error) {
	slices.SortFunc(records, func(a, b *record) int { return a.Index - b.Index })
	first := records[0]
	r := &run{start: first.Start, records: records, nodes: first.Nodes, byID: map[ref]*event{}, writes: map[string][]*event{}, scopes: map[string]scope{}}
	seen := map[int]bool{}
	for _, rec := range records {
		sameNodes := slices.EqualFunc(rec.Nodes, r.nodes, func(a, b clusterfile.Node) bool { return a.Name == b.Name })
		if rec.Start != first.Start || rec.Recorders != first.Recorders || !sameNodes || seen[rec.Index] || rec.Index < 0 || rec.Index >= rec.Recorders {
			return nil, fmt.Errorf("the record of recorder %d is given twice, or is of another run", rec.Index)
		}
		seen[rec.Index] = true
		for _, sc := range rec.Scopes {
			r.scopes[sc.Prefix] = sc
		}
		for _, c := range rec.calls {
			n := r.nodes[c.last().Node]
			e := &event{Call: c, from: rec, node: n.Name, region: n.Region}
			r.events, r.byID[c.ID] = append(r.events, e), e
			if c.Kind.writes() {
				r.writes[c.Keys[0]] = append(r.writes[c.Keys[0]], e)
			}
		}
	}
	if len(records) != first.Recorders {
		return nil, fmt.Errorf("the run had %d recorders, and %d records are given", first.Recorders, len(records))
	}
	r.verdict[confined].moot, r.verdict[spanning].moot = len(r.scopes) == 0, len(r.scopes) == 0
	var err error
	if r.clocks, err = newClocks(records, skew); err != nil {
		return nil, err
	}
	for _, e := range r.events {
		e.when, e.far = r.common(e.from.Index, span{e.began(), e.ended()}), r.farRegions(e)
		if slices.ContainsFunc(e.After, func(id ref) bool { return r.byID[id] == nil }) {
			return nil, fmt.Errorf("no record has the call that came before %v", e)
		}
	}
	slices.SortStableFunc(r.events, func(a, b *event) int { return cmp.Compare(a.when.From, b.when.From) })
	r.shopping = slices.DeleteFunc(slices.Clone(r.events), func(e *event) bool { return !e.Kind.shops() })
	r.events = slices.DeleteFunc(r.events, func(e *event) bool { return e.Kind.shops() })
	for _, e := range r.shopping {
		e.visited = map[string]micros{}
		for _, n := range r.nodes {
			// An earlier decision or note may have brought any region into its token.
			if len(e.After) > 0 || slices.Contains(e.far, n.Region) {
				e.visited[n.Region] = e.when.To
			}
		}
	}
	return r, nil
}

// surelyBefore reports whether a had ended when b began, whatever the clocks' error.
func (r *run) surelyBefore(a, b *event) bool {
	return r.latest(a.from.Index, b.from.Index, a.ended()) < b.began()
}

// source returns the write whose value a read got for its i-th key, if there is one.
func (r *run) source(e *event, i int) *event {
	if w := r.byID[e.Got[i]]; w != nil && (w.Kind == set || w.Kind == fill) && w.Keys[0] == e.Keys[i] {
		return w
	}
	return nil
}
