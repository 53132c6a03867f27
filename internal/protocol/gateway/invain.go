package gateway

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// InVain is what a Gateway knew, at one tick, of the calls that it would refuse to a crowd. It never
// changes, so any goroutine may use it to refuse those calls without a visit to the Gateway.
type InVain struct {
	// Until is the monotonic time at which it lapses.
	Until   stamp.Time
	cluster uint32
	// outages has the refusal for each shard whose group is out, unless none is.
	outages []error
	// silences has the refusal for each region that is Unheard, and reached how far its writes have come.
	silences [stamp.MaxRegions]error
	reached  stamp.Vector
}

// InVain returns nil if no call is known to be. With scopes none is, since another region may answer it.
func (g *Gateway) InVain() *InVain {
	if g.unheard == 0 && len(g.outages) == 0 || g.env.Scopes != nil {
		return nil
	}
	v := &InVain{Until: g.env.Mono + inVainLasts, cluster: g.env.Map.Cluster}
	for r := range stamp.Region(stamp.MaxRegions) {
		if g.unheard&(1<<r) != 0 {
			v.silences[r] = fmt.Errorf("%w", g.cutOffFrom(r)) // worded once
			v.reached[r] = max(g.env.Cut[r], g.local.Horizon(r))
		}
	}
	for shard, o := range g.outages {
		p, nextTrial := part{shard: shard}, o.trialAt+nodeview.ReadWait
		if int(shard) >= g.env.Map.Shards || !g.lasts(o, p) || !g.isCertain(p) || o.takesTrials(g.env.Mono) || g.env.Mono >= nextTrial {
			continue
		}
		if v.outages == nil {
			v.outages = make([]error, g.env.Map.Shards)
		}
		v.outages[shard], v.Until = o.refusal, min(v.Until, o.until, nextTrial)
	}
	if g.unheard == 0 && v.outages == nil {
		return nil
	}
	return v
}

// Refusal returns the answer to an Op that has not been submitted, or nil if it should be.
func (v *InVain) Refusal(op *Op) error {
	if !op.is(reads) && (op.Kind != Set && op.Kind != Del || op.lacksID()) {
		return nil
	}
	if t := &op.Token; t.Cluster == v.cluster {
		past := t.Past()
		for r, refusal := range &v.silences {
			if refusal != nil && t.Visited&(1<<r) != 0 && past[r] > v.reached[r] {
				return refusal
			}
		}
	}
	for i := 0; v.outages != nil && i < len(op.Keys); i++ {
		if refusal := v.outages[keyspace.ShardOf(op.Keys[i], len(v.outages))]; refusal != nil {
			return refusal
		}
	}
	return nil
}

// CountRefusals adds the calls that an InVain has refused. Some were writes, and the rest read so many keys.
func (g *Gateway) CountRefusals(calls, writes, keysRead uint64) {
	g.counts.Refusals += calls
	g.counts.Writes += writes
	g.counts.Reads += keysRead
}
