package control

import (
	"context"
	"maps"
	"slices"
	"time"
)

// Present holds the reports of the nodes that answered a survey, by name.
type Present map[string]*Report

func (p Present) list() []*Report { return slices.Collect(maps.Values(p)) }

func (p Present) has(name string) bool { return p[name] != nil }

// survey calls a region's members and contacts. It does not wait for the old
// address of a node that has answered from a new one with the old one's directory.
func (a *Agent) survey(ctx context.Context, s *State, timeout time.Duration, ask message) Present {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type answer struct {
		from   address
		report *Report
	}
	answers, awaited := make(chan answer), map[address]bool{}
	call := func(to address) {
		if _, called := awaited[to]; called {
			return
		}
		awaited[to] = true
		go func() {
			r, _ := a.exchange(ctx, to, ask)
			select {
			case answers <- answer{to, r}:
			case <-ctx.Done():
			}
		}()
	}
	callContacts := func() {
		for _, c := range a.neighbours(s.Name) {
			call(c.address())
		}
	}
	members, present := s.addresses(), Present{}
	for _, to := range members {
		call(to)
	}
	callContacts()
	poll := time.NewTicker(surveyPoll)
	defer poll.Stop()
	for !present.settles(awaited) {
		select {
		case got := <-answers:
			awaited[got.from] = false
			// A name stays with its old address if that answers.
			if r := got.report; r != nil && r.Vetted && (!present.has(r.Name) || slices.Contains(members, got.from)) {
				present[r.Name] = r
			}
		case <-poll.C:
			callContacts()
		case <-ctx.Done():
			return present
		}
	}
	return present
}

// settles reports whether the survey can end, as no unanswered call is worth waiting for.
func (p Present) settles(awaited map[address]bool) bool {
	for to, waiting := range awaited {
		if r := p[to.Name]; waiting && (r == nil || r.Predecessor == "") {
			return false
		}
	}
	return true
}
