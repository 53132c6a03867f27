package gateway

import "github.com/waypoint-cache/waypoint/internal/shared/keyspace"

// chooseLessor is choose for a request about a key's lease. Every node of the region
// ranks the key's replicas alike, by rendezvous hashing, so one of them grants it.
// It passes over a node only after a long silence, since each that is asked may let
// another client load.
func (g *Gateway) chooseLessor(key []byte, p *part) (best *peer, place int) {
	hash, highest := keyspace.Hash(key), uint64(0)
	for i, to := range g.routes[p.shard] {
		usable := to.up && (!to.silent || g.env.Mono-to.heardAt < leaseAfter)
		if to == g.self {
			usable = g.local.Serving(p.shard)
		} else if !to.up {
			g.open(to)
		}
		const oddMixer = 0x9e3779b97f4a7c15
		rank := hash * (2*uint64(to.id)*oddMixer + 1)
		if usable && p.tried&(1<<i) == 0 && rank >= highest {
			best, place, highest = to, i, rank
		}
	}
	if best == nil {
		return g.choose(p.shard, p.tried)
	}
	return best, place
}
