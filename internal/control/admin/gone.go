package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Gone is the operator's word that some regions will not be back, and that what only they hold may be lost.
type Gone struct {
	Regions []string
	// AbandonScopes gives up the scopes that have no other region.
	AbandonScopes bool
	// AcceptLoss lets a shard that lacks their last writes give up its older values.
	AcceptLoss bool
}

// RetireGone ends regions without waiting for their last writes. Every other region must answer.
// So if both sides of a cut do this, each retires all of the other, and both go on.
// It waits for no group, since one that is down may be waiting for this retirement.
func (a *Admin) RetireGone(ctx context.Context, gone Gone) error {
	out, err := a.do(ctx, control.Command{Do: control.DoList})
	if err != nil {
		return err
	}
	for _, name := range gone.Regions {
		if _, err := toRetire(out, name); err != nil {
			return err
		}
	}
	// This also tells the node that is asked whether another region is closed.
	others, err := a.surveyOthers(ctx, gone.Regions...)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(others, func(r region) bool { return len(r.present) == 0 }); i >= 0 {
		return fmt.Errorf("nothing was changed, since region %q does not answer; wait until it does, or if it is gone for good too, name it in the same command", others[i].Name)
	}
	c := control.Command{Do: control.DoRetire, Regions: gone.Regions, AbandonScopes: gone.AbandonScopes, AcceptLoss: gone.AcceptLoss}
	if err := a.retire(ctx, c); err != nil || gone.AcceptLoss {
		return err
	}
	return a.reportWaitingShards(ctx, gone.Regions)
}

// verdictPatience is how long shards get to find out whether they have a retired region's last writes.
const verdictPatience = 5 * time.Second

// reportWaitingShards says whether any shard lacks the last writes of the retired regions.
func (a *Admin) reportWaitingShards(ctx context.Context, retired []string) error {
	began, names := time.Now(), strings.Join(retired, ", ")
	return poll(ctx, func() (bool, error) {
		others, err := a.surveyOthers(ctx, retired...)
		if err != nil {
			return false, err
		}
		var waiting []keyspace.Shard
		whole, hopeless := true, time.Since(began) > verdictPatience
		for _, r := range others {
			for _, report := range r.present {
				waiting = append(waiting, report.Vitals.Unaccepted...)
			}
			// Every replica must take part, so there is no verdict while one is out.
			whole, hopeless = whole && r.holdsRetired(), hopeless || r.short() > 0
		}
		slices.Sort(waiting)
		switch {
		case len(waiting) > 0:
			a.say("%s: shards %v lack the last writes, and wait; to drop their older values, run this again with --accept-loss", names, slices.Compact(waiting))
		case whole:
			a.say("%s: no shard waits", names)
		case hopeless:
			a.say(`%s: not every shard has checked for the last writes yet; one that lacks them waits for --accept-loss, and "waypoint status" lists it`, names)
		default:
			return false, nil
		}
		return true, nil
	})
}

// holdsRetired reports whether every group has all that is left of the retired regions' writes.
func (r region) holdsRetired() bool {
	for origin, from := range r.cluster.Regions {
		if from != nil && from.Retired && !r.holds(stamp.Region(origin), stamp.Never, 1) {
			return false
		}
	}
	return true
}
