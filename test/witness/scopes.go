package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"
)

// scope is a prefix whose keys are kept in some regions alone, as "waypoint scope list"
// shows it. In a record, such a key is the prefix, scopeMark and the rest.
type scope struct {
	Prefix  string
	Regions []string
}

const (
	scopeMark = "|"
	// scopedTasks is high, since each spends most of its time on trips to other regions.
	scopedTasks = 12
	// A recorder's chain has so many keys in each scope, and as many outside them.
	chainRow, chainKeys = "c", 3
)

// everywhere stands for the keys of no scope.
var everywhere = scope{}

func (sc scope) key(rest string) string {
	if sc.Prefix == "" {
		return rest
	}
	return sc.Prefix + scopeMark + rest
}

func (sc scope) keys(rests []string) (keys []string) {
	for _, rest := range rests {
		keys = append(keys, sc.key(rest))
	}
	return keys
}

func splitKey(key string) (prefix, rest string) {
	if prefix, rest, scoped := strings.Cut(key, scopeMark); scoped {
		return prefix, rest
	}
	return "", key
}

// keptIn reports whether a region holds the scope's keys.
func (sc scope) keptIn(region string) bool {
	return sc.Regions == nil || slices.Contains(sc.Regions, region)
}

// readScopes reads what "waypoint scope list" has printed.
func (r *recorder) readScopes() (scopes []scope, err error) {
	if r.Scopes == "" {
		return nil, nil
	}
	text, err := os.ReadFile(r.Scopes)
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(strings.ReplaceAll(line, ",", " "))
		unknown := func(region string) bool { return !slices.Contains(r.cluster.Regions(), region) }
		if len(words) < 2 || strings.Contains(words[0], scopeMark) || slices.ContainsFunc(words[1:], unknown) {
			return nil, fmt.Errorf("%s: %q is not a prefix without %q and its regions", r.Scopes, strings.TrimSpace(line), scopeMark)
		}
		scopes = append(scopes, scope{words[0], words[1:]})
	}
	return scopes, err
}

// followScopes calls use with each scope as it appears in the list, until the load ends.
func (r *recorder) followScopes(use func(scope)) error {
	for ; r.running(); time.Sleep(20 * time.Millisecond) {
		listed, err := r.readScopes()
		if err != nil {
			return err
		}
		for _, sc := range listed {
			if known := r.knownScopes(); !slices.ContainsFunc(known, func(k scope) bool { return k.Prefix == sc.Prefix }) {
				r.scopes.Store(new(append(known, sc)))
				use(sc)
			}
		}
	}
	return nil
}

// knownScopes returns those that the recorder uses so far, after everywhere.
func (r *recorder) knownScopes() []scope {
	if known := r.scopes.Load(); known != nil {
		return slices.Clone(*known)
	}
	return []scope{everywhere}
}

// roam lets a session use the keys of every scope, however far away.
func (s *session) roam() *session {
	s.roams, s.wait = true, remoteWait
	return s
}

// anyScope picks where a session's next key lies.
func (s *session) anyScope() scope {
	if !s.roams {
		return everywhere
	}
	return pick(s.knownScopes())
}

// writeChain rewrites the recorder's chain, from scope to scope. Nobody else writes it, so
// no rival can explain a snapshot that has a write of one scope without an earlier one of another.
func (s *session) writeChain() {
	for s.running() {
		// It stays with two scopes for a while, since a trip between writes gives the first time to spread.
		pair := []scope{s.anyScope(), s.anyScope()}
		for i, until := 0, min(s.now()+second/2, s.end); s.now() < until; i++ {
			if keys := pair[i%2].keys(chainOf(s.Index)); rand.IntN(4) == 0 {
				s.writeTogether(keys, nil)
			} else {
				s.write(set, pick(keys))
			}
			time.Sleep(s.pause(1) / 4)
		}
	}
}

func chainOf(recorder int) (keys []string) {
	for n := range chainKeys {
		keys = append(keys, fmt.Sprint(chainRow, recorder, ":", n))
	}
	return keys
}

// someChain returns a recorder's whole chain.
func (r *recorder) someChain() (keys []string) {
	chain := chainOf(rand.IntN(len(r.Recorders)))
	for _, sc := range r.knownScopes() {
		keys = append(keys, sc.keys(chain)...)
	}
	return keys
}

func (r *run) scopeOf(key string) scope {
	prefix, _ := splitKey(key)
	return r.scopes[prefix]
}

// farRegions returns the regions that a call may have been sent on to.
func (r *run) farRegions(e *event) (regions []string) {
	if mark := r.parent(e); e.Kind == barrier && (mark == nil || mark.Kind != pin) {
		for _, n := range r.nodes {
			regions = append(regions, n.Region)
		}
	}
	for _, key := range e.Keys {
		if sc := r.scopeOf(key); e.Kind != listing && !sc.keptIn(e.region) {
			regions = append(regions, sc.Regions...)
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// servedIn returns the region that served a call for one of its keys. It is empty if
// that was whichever of several is nearest.
func (r *run) servedIn(e *event, key string) string {
	switch sc := r.scopeOf(key); {
	case sc.keptIn(e.region):
		return e.region
	case e.Plain || len(sc.Regions) == 1:
		return sc.Regions[0]
	}
	return ""
}

// checkConfined requires that a listing outside a scope's regions has none of its keys.
func (r *run) checkConfined(e *event, i int) {
	r.count(confined)
	if e.Got[i] != miss {
		r.fail(confined, e.Keys[i]+" is listed in "+e.region, e)
	}
}
