package main

import (
	"fmt"
	"slices"
)

const (
	readLimit     = second / 10
	convergeLimit = second
	// tripLimit is what a read may take on top, to reach a scope's regions or give up on them.
	tripLimit  = 2 * second
	tokenLimit = 171 // characters
	// maxExcusedPercent is how many of the tries a recorder's stalls may excuse.
	maxExcusedPercent = 1
)

// checkCalls judges errors, times and tokens. A read may take slack beyond its
// limit, for the way to the node and back.
func (r *run) checkCalls(f faults, slack micros) {
	var slowestNear, slowestFar micros
	var longest, retried, excused, refusals, timed, inStall, stallsUsed int
	for _, e := range slices.Concat(r.events, r.shopping) {
		if !e.Kind.shops() { // checkDecisions judges those
			r.require(noAbort, !e.Stuck && (e.answered() || e.retryable() || r.markOutlived(e, f)), "a call that no retry cured", e)
			if e.answered() && e.Tries[0].Outcome != "" {
				retried++
			}
		}
		longest = max(longest, e.Token)
		if e.Token > 0 {
			r.count(tokenSize)
			if e.Token > tokenLimit {
				r.fail(tokenSize, fmt.Sprint("a token of ", e.Token, " characters"), e)
			}
		}
		if e.Kind == readBack || e.Kind == guarded || e.Kind.decides() {
			continue // the first two have pasts from afar, and the record does not say when a home moved
		}
		limit, slowest := readLimit+slack, &slowestNear
		if e.far != nil {
			limit, slowest = limit+tripLimit, &slowestFar
		}
		for _, t := range e.Tries {
			n, s := r.nodes[t.Node], r.common(e.from.Index, t.span())
			// No time is promised for a write, so its silence is no refusal.
			refused := t.Outcome != "" && t.Outcome != silent
			slow := e.Kind.timed() && t.Took > limit
			mayRefuse := f.harmed(n, s) || f.crossed(e, s)
			if mayRefuse {
				excused++
				if refused {
					refusals++
				}
			}
			if f.harmed(n, s) {
				continue
			}
			timed++
			if during(e.from.Stalls, t.span()) {
				inStall++
				// A stall explains any refusal, but no more of a wait than its own length.
				if slow && t.Took-stalled(e.from.Stalls, t.span()) <= limit || !slow && refused && !mayRefuse {
					stallsUsed++
					continue
				}
			}
			if !mayRefuse {
				r.count(served)
				if refused {
					r.fail(served, fmt.Sprintf("%s refused at %v after %v: %s", n.Name, t.At, t.Took, t.Outcome), e)
				}
			}
			if e.Kind.timed() {
				*slowest = max(*slowest, t.Took)
				r.count(inTime)
				if slow {
					r.fail(inTime, fmt.Sprintf("%s took %v at %v %s", n.Name, t.Took, t.At, t.Outcome), e)
				}
			}
		}
	}
	r.note(noAbort, "%d were answered on a retry", retried)
	r.note(tokenSize, "the longest had %d characters", longest)
	r.note(served, "%d more might be refused, and %d were", excused, refusals)
	r.note(inTime, "the slowest took %v, or %v with trips; %d of %d tries met a stall of their recorder, which excused %d", slowestNear, slowestFar, inStall, timed, stallsUsed)
	// A try in a stall cannot fail. If none needed that excuse, all met their limits.
	if stallsUsed > 0 && 100*inStall > maxExcusedPercent*timed {
		r.verdict[inTime].inconclusive = true
		r.verdict[served].inconclusive = true
	}
}

// stalled returns how much of s a recorder stood still for.
func stalled(stalls []span, s span) (sum micros) {
	for _, both := range overlaps(stalls, []span{s}) {
		sum += both.To - both.From
	}
	return sum
}

// checkReadBack requires that each acknowledged write's key was read back in every
// region, always with the same answer. It returns those answers.
func (r *run) checkReadBack() map[string]ref {
	final, first, covered := map[string]ref{}, map[string]*event{}, map[[2]string]bool{}
	for _, e := range r.events {
		if e.Kind != readBack {
			continue
		}
		for i, got := range e.Got {
			key := e.Keys[i]
			covered[[2]string{key, e.region}] = true
			if first[key] == nil {
				final[key], first[key] = got, e
				continue
			}
			r.count(agreed)
			if got != final[key] {
				r.fail(agreed, fmt.Sprintf("%s ended as both %d and %d", key, final[key], got), first[key], e)
			}
		}
	}
	var acknowledged int
	for _, w := range r.events {
		if !w.Kind.writes() || !w.answered() {
			continue
		}
		acknowledged++
		for _, n := range r.nodes {
			if !covered[[2]string{w.Keys[0], n.Region}] {
				r.fail(durable, "an acknowledged write was not read back in "+n.Region, w)
				break
			}
		}
	}
	r.note(durable, "of %d acknowledged writes", acknowledged)
	return final
}

// checkRounds requires that new sessions see a round's final value within the
// limit, counted from its last write or the healing of the network.
func (r *run) checkRounds(f faults, final map[string]ref) {
	quiet := make([]map[string]micros, len(r.records))
	for i := range quiet {
		quiet[i] = r.lastWritten(i)
	}
	var afterWrite, afterHealing micros
	for _, e := range r.events {
		s := r.common(e.from.Index, e.last().span())
		if e.Kind != watch || f.harmed(r.nodes[e.last().Node], s) {
			continue
		}
		sinceHealing := s.From - f.healed(s)
		for i, got := range e.Got {
			key := e.Keys[i]
			written, ok := quiet[e.from.Index][key]
			if !ok {
				continue
			}
			sinceWrite := e.last().At - written
			age, differs := min(sinceWrite, sinceHealing), got != final[key]
			if differs && sinceHealing < sinceWrite {
				afterHealing = max(afterHealing, age)
			} else if differs {
				afterWrite = max(afterWrite, age)
			}
			if age > convergeLimit {
				r.count(converged)
				if differs {
					r.fail(converged, fmt.Sprintf("%s was %d and not %d, %v after its last write or the healing", key, got, final[key], age), e)
				}
			}
		}
	}
	r.note(converged, "keys still differed %v after healing, and %v after a write", afterHealing, afterWrite)
}

// lastWritten returns when each round's writes had surely ended, on a recorder's clock.
func (r *run) lastWritten(recorder int) map[string]micros {
	ended := map[string]micros{}
	for key, writes := range r.writes {
		for _, w := range writes {
			if !isRound(key) || !w.answered() { // it may land at any time
				delete(ended, key)
				break
			}
			keepLater(ended, key, r.latest(w.from.Index, recorder, w.ended()))
		}
	}
	return ended
}
