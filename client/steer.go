package client

import (
	"math/rand/v2"
	"time"
)

// steer reconsiders each group's favourite replica. Only the watcher calls it.
func (r *routes) steer(usual time.Duration, now instant) {
	limit := usual + usual/2 + steerMargin
	for _, g := range r.groups {
		if g.replicas > 1 && rand.N(steerOdds) == 0 {
			g.steer(limit, now)
		}
	}
	// What is known of a server fades, unless it is still in use.
	for _, s := range r.servers {
		if q := s.queueing.Load(); q > usual {
			s.queueing.Store(q - (q-usual)/32)
		}
	}
}

func (r *route) steer(limit time.Duration, now instant) {
	queueing := func(replica int) time.Duration { return r.servers[replica].queueing.Load() }
	was := int(r.favourite.Load())
	best := was
	if queueing(was) > limit {
		for i := range r.replicas {
			if queueing(i) < queueing(best) && !r.servers[i].away.Load() {
				best = i
			}
		}
	} else if now-r.leftAt > returnAfter && queueing(0) <= limit {
		best = 0
	}
	if was == 0 {
		r.leftAt = now
	}
	r.favourite.Store(int32(best))
}
