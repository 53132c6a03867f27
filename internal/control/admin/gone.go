package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/control"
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
	if err := a.retire(ctx, c); err != nil {
		return err
	}
	if !gone.AcceptLoss {
		a.say(`%s: a shard that lacks the last writes now waits, and "waypoint status" lists it; to empty such shards, run this again with --accept-loss`, strings.Join(gone.Regions, ", "))
	}
	return nil
}
