package bench

import "time"

const (
	// roamBatch is how long handoffs to a neighbour gather. It is well within hopGap.
	roamBatch = 10 * time.Millisecond
	// roamsOn is how long after the measured seconds a trip may still change its host.
	roamsOn = 3 * time.Second
)

// neighbours are the other generators of this one's region, which take hops with Config.Roam.
type neighbours struct {
	links []*link
}

func (g *generator) roamsUntil() time.Time { return g.meter.start.Add(g.cfg.Duration + roamsOn) }

func (x *exchange) linkNeighbours() {
	g := x.g
	for _, index := range g.own[0].generators {
		if index != g.cfg.Index {
			g.neighbours.links = append(g.neighbours.links, x.openLink([]int{index}, 0, roamBatch))
		}
	}
}

// roam hands the rest of a trip to a neighbour, and reports whether it did.
func (t *trip) roam(s *session, due time.Time) bool {
	links := s.g.neighbours.links
	if len(links) == 0 || len(t.Hops) == 0 || due.After(s.g.roamsUntil()) {
		return false
	}
	s.g.post(links[s.rng.IntN(len(links))], t.handoff(s, due))
	return true
}

// awaitGuests waits until no more trips can roam here, and those that did have ended or left.
func (x *exchange) awaitGuests() {
	sleep(x.ctx, time.Until(x.g.roamsUntil().Add(time.Second)))
	x.g.crew.await(x.ctx, &x.g.crew.sessions)
}
