package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// AddRegion lets a new region's nodes found it, and waits until it serves, with all that the
// others had written by then. A region that a retirement has closed is opened again, which
// needs no other.
func (a *Admin) AddRegion(ctx context.Context, name string, others OtherKeys) error {
	regions, err := a.live(ctx)
	if err != nil {
		return err
	}
	if named(regions, name) == nil {
		if err := a.chooseHomes(ctx, others); err != nil {
			return err
		}
	} else {
		if opened, err := a.open(ctx, name); opened || err != nil {
			return err
		}
		if _, err := a.do(ctx, control.Command{Do: control.DoInit, Region: name}); err != nil {
			return err
		}
	}
	err = poll(ctx, func() (bool, error) {
		regions, err := a.live(ctx)
		if err != nil || named(regions, name) != nil {
			return true, err
		}
		// The invitation goes with its registrar, should that be retired meanwhile.
		if _, err := a.do(ctx, control.Command{Do: control.DoInvite, Region: name}); err != nil {
			return true, err
		}
		a.say("%s: waiting for nodes in three zones; start each with \"waypoint serve --region %s --join\"", name, name)
		return false, nil
	})
	if err != nil {
		return err
	}
	return a.awaitServing(ctx, name)
}

// open takes back a region's closing, if there is one.
func (a *Admin) open(ctx context.Context, name string) (opened bool, err error) {
	r, err := a.survey(ctx, name)
	if err != nil || !r.Closed {
		return false, err
	}
	if _, err := a.do(ctx, control.Command{Do: control.DoOpen, Region: name}); err != nil {
		return false, err
	}
	// A survey brings the news to each node that it calls.
	if _, err := a.survey(ctx, name); err != nil {
		return false, err
	}
	a.say("%s: open to clients again", name)
	return true, nil
}

func (a *Admin) awaitServing(ctx context.Context, name string) error {
	var servedAt stamp.Time
	return a.watch(ctx, name, func(r region) (bool, error) {
		if r.short() > 0 || r.Founding {
			a.say("%s: %d of %d groups have three replicas serving", name, r.Shards-r.short(), r.Shards)
			return false, nil
		}
		if servedAt == 0 {
			servedAt = r.now()
		}
		others, err := a.surveyOthers(ctx, name)
		if err != nil {
			return false, err
		}
		var caveat strings.Builder
		for origin, from := range r.cluster.Regions {
			if from == nil || from.Name == name {
				continue
			}
			due := servedAt
			if last := lastHeard(others, stamp.Region(origin)); last != 0 {
				due = min(due, last)
				fmt.Fprintf(&caveat, "; %q does not answer, and its last ones follow when it does", from.Name)
			}
			if !r.holds(stamp.Region(origin), due, topology.Replicas) {
				a.say("%s: waiting for the writes of %q%s", name, from.Name, ifGone(from))
				return false, nil
			}
		}
		a.say("%s: all %d groups have three replicas serving, with the other regions' writes%s", name, r.Shards, caveat.String())
		return true, nil
	})
}

// lastHeard returns how far any of the regions has the writes of one of them that does not
// answer, which is all that is to be had. It is zero if that answers, or if none does.
func lastHeard(regions []region, origin stamp.Region) (last stamp.Time) {
	if !slices.ContainsFunc(regions, func(r region) bool { return r.Index == origin && len(r.present) == 0 }) {
		return 0
	}
	for _, r := range regions {
		for _, report := range r.present {
			last = max(last, report.Vitals.Cut[origin])
		}
	}
	return last
}

// ifGone ends a sentence about a region that is waited for.
func ifGone(r *topology.Region) string {
	if r.Retired {
		return ", which is retired"
	}
	return "; if that region is gone for good, retire it with --gone"
}

// now returns the latest cluster time of the nodes that answer.
func (r region) now() (now stamp.Time) {
	for _, report := range r.present {
		now = max(now, report.Vitals.Now)
	}
	return now
}

// holds reports whether so many replicas of every shard, of any scope too, say that they
// have origin's writes up to t, or all of them if it is retired. The regional cut is no
// proof of that, since it passes a group that is out or starved. It has to have come as
// far too, or the writes would not be shown.
func (r region) holds(origin stamp.Region, t stamp.Time, copies int) bool {
	if !r.cluster.Live(origin) {
		t = stamp.Never
	} else if !r.any(func(node *control.Report) bool { return node.Vitals.Cut[origin] >= t }) {
		return false
	}
	byID := map[topology.NodeID]*control.Report{}
	for _, n := range r.Nodes {
		byID[n.ID] = r.present[n.Name]
	}
	for shard, g := range r.Groups {
		has := func(c topology.Claim) bool {
			return r.nodes.Serves(shard, c) && byID[c.Node].Vitals.Holds[keyspace.Shard(shard)][origin] >= t
		}
		count := 0
		for _, replica := range g {
			if has(replica.Holder) || has(replica.Next) {
				count++
			}
		}
		if count < copies {
			return false
		}
	}
	return true
}

// any reports whether ok holds for one of the region's nodes that answer.
func (r region) any(ok func(*control.Report) bool) bool {
	for _, report := range r.present {
		if ok(report) {
			return true
		}
	}
	return false
}

// silentHolder says that a node with replicas does not answer, if there is one.
func (r region) silentHolder() string {
	for _, n := range r.Nodes {
		if r.present[n.Name] == nil && r.Replicas(n.ID) > 0 {
			return fmt.Sprintf("%q does not answer", n.Name)
		}
	}
	return ""
}
