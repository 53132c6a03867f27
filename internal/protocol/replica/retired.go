package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// What a replica does about a region that is gone for good. Its last writes are
// scattered over the replicas that happened to get them. Once they have had time to
// spread, the region is sealed: every read shows all of them, and tokens take on
// none of its times, since no watermark will rise to meet those.

const (
	// gleanEvery renews the subscriptions for a retired region's writes.
	gleanEvery = 3 * lease / 4
	// gleanSealedEvery is for replicas that were out of reach until after the seal.
	gleanSealedEvery = 10 * stamp.Second
)

// glean asks every neighbour for the writes of retired regions. Repair goes by
// watermarks, and the last writes came with none.
func (s *Replica) glean() {
	for r := range regionsIn(s.env.Retired) {
		f, every := &s.origins[r].feed, gleanEvery
		if s.env.Sealed&(1<<r) != 0 {
			every = gleanSealedEvery
		}
		if s.env.Mono-f.gleanedAt < every {
			continue
		}
		f.gleanedAt = s.env.Mono
		for _, j := range s.others() {
			s.want(s.id.Members[j].Node, r)
		}
		for q := range s.remotes {
			for node := range s.counterparts(q) {
				s.want(node, r)
			}
		}
	}
}

// furthest returns the highest watermark for region r, here or at a neighbour
// that is in touch.
func (s *Replica) furthest(r stamp.Region) stamp.Time {
	t := s.watermark[r]
	for _, j := range s.others() {
		if p := &s.peers[j]; s.env.Mono-p.heard < silence {
			t = max(t, p.progress.Watermark[r])
		}
	}
	for q := range s.remotes {
		if via := &s.origins[q].feed; q != r && s.env.Mono-via.farAt < silence {
			t = max(t, via.far.Watermark[r])
		}
	}
	return t
}

// unseal keeps the times of sealed regions out of the token.
func (s *Replica) unseal(reply *wire.Reply) *wire.Reply {
	for r := range regionsIn(s.env.Sealed) {
		reply.Past[r] = 0
	}
	return reply
}
