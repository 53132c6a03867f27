package bench

import (
	"slices"
	"time"
)

const (
	// Handoffs go to one neighbour for roamTurn, in one packet, and then to the next. All generators
	// turn together, so each has one sender at a time. A packet costs as much as fifteen operations,
	// and those between services are no part of the cache's work.
	roamTurn = 4 * time.Millisecond
	// roamsOn is how long after the measured seconds a trip may still change its host.
	roamsOn = 3 * time.Second
)

// neighbours are the other generators of this one's region, which take hops with Config.Roam.
type neighbours struct {
	links []*link // from the one after this generator, round to the one before
}

func (g *generator) roamsUntil() time.Time { return g.meter.start.Add(g.cfg.Duration + roamsOn) }

func (x *exchange) linkNeighbours() {
	g, all := x.g, x.g.own[0].generators
	own := slices.Index(all, g.cfg.Index)
	for _, index := range slices.Concat(all[own+1:], all[:own]) {
		g.neighbours.links = append(g.neighbours.links, x.openLink([]int{index}, 0, true))
	}
}

// roam hands the rest of a trip to a neighbour, and reports whether it did.
func (t *trip) roam(s *session, due time.Time) bool {
	links := s.g.neighbours.links
	if len(links) == 0 || len(t.Hops) == 0 || due.After(s.g.roamsUntil()) {
		return false
	}
	turn := due.UnixNano() / int64(roamTurn)
	s.g.post(links[turn%int64(len(links))], t.handoff(s, due))
	return true
}

// welcomeWhenDue is welcome for a neighbour's handoffs, which come in about the order of their times.
// They wait here, since a worker that took one early would only sleep and be woken again.
func (g *generator) welcomeWhenDue(handoffs []byte) {
	came, first := time.Now(), 0
	for packed, rest, ok := cutHandoff(handoffs); ok; packed, rest, ok = cutHandoff(rest) {
		if wait := min(time.Until(dueOf(packed)), hopGap); wait > 0 {
			next := len(handoffs) - len(rest) - len(packed) - lengthBytes
			g.welcome(g.own[0], handoffs[first:next], came)
			first = next
			time.Sleep(wait)
		}
	}
	g.welcome(g.own[0], handoffs[first:], came)
}

// awaitGuests waits until no more trips can roam here, and those that did have ended or left.
func (x *exchange) awaitGuests() {
	sleep(x.ctx, time.Until(x.g.roamsUntil().Add(time.Second)))
	x.g.crew.await(x.ctx, &x.g.crew.sessions)
}
