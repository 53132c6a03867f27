package decider

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A home that has been given keys must first have all that other regions wrote to them. Its node polls the
// regions, and a batch takes what that found into its past. Every later batch and decider reflects that
// past, so each shard needs the other regions only once for a change; see node/fence.go.

// owesFence reports whether a batch can now take a poll that some keys wait for. If the node has none, it asks.
func (d *Decider) owesFence(last *wire.Succession) bool {
	need, fence := d.homes().FenceFor(d.Regions, d.home), &d.Env.Fence
	if need <= last.Fenced || d.Halted() {
		return false
	}
	if fence.Epoch < need {
		fence.Wanted = max(fence.Wanted, need)
		return false
	}
	return d.Replica.Reflects(new(d.fencedPast())) && d.holdsRetired()
}

func (d *Decider) fencedPast() stamp.Vector {
	past := d.Env.Fence.Past
	past.Merge(&d.Env.Final)
	d.Env.Clamp(&past)
	return past
}

// holdsRetired reports whether the replica has all writes of the regions that can no longer be polled.
func (d *Decider) holdsRetired() bool {
	for r, region := range d.Env.Map.Regions {
		if r := stamp.Region(r); region != nil && region.Retired && d.Regions.Has(r) && !d.Replica.HoldsAll(r) {
			return false
		}
	}
	return true
}

// takeFence reports whether it has given the batch a poll.
func (d *Decider) takeFence(b *batch) bool {
	if !d.owesFence(&b.Succession) {
		return false
	}
	b.Fenced = d.Env.Fence.Epoch
	b.Past.Merge(new(d.fencedPast()))
	return true
}

// Released reports whether the replica has the last results of each live region that has decided the keys of a rule.
// An ordinary write that came sooner could be missed by one of those regions' decisions.
func (d *Decider) Released(rule *topology.Home) bool {
	for r, since := range &rule.Since {
		r := stamp.Region(r)
		if since <= d.released[r] || r == d.home || !d.Env.Map.Live(r) {
			continue
		}
		found := d.Replica.Read(reservedKey(releaseClass, r))
		if found == nil {
			return false
		}
		epoch, past := wire.ProposalHead(found.Record.Value).Released, found.Past
		if epoch < since || !d.Replica.Reflects(&past) {
			return false
		}
		d.released[r] = epoch
	}
	return true
}

// Awaited reports whether some keys of this region are on their way to it: they wait for a poll or a release, and for no operator.
func (d *Decider) Awaited() bool {
	if !d.Env.Scopes.HasHomes() || d.Halted() {
		return false
	}
	fenced := wire.ProposalHead(d.Replica.Highest(d.proposalKey).Value).Fenced
	return slices.ContainsFunc(d.homes().List, func(rule topology.Home) bool {
		if rule.Set != d.Regions || rule.Region != d.home || rule.Mode != topology.Homed || d.unreleased(&rule).At != 0 {
			return false
		}
		return rule.Fence > fenced && d.holdsRetired() || d.awaitsRelease(&rule)
	})
}
