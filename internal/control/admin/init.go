package admin

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/control"
)

// Permit lets the node that is asked found its region, and the cluster if there is none.
// It does not wait for that.
func (a *Admin) Permit(ctx context.Context) error {
	_, err := a.do(ctx, control.Command{Do: control.DoInit})
	return err
}

// Init is Permit, and then waits until the region serves.
func (a *Admin) Init(ctx context.Context) error {
	var out control.Outcome
	err := poll(ctx, func() (_ bool, err error) {
		if out, err = a.do(ctx, control.Command{Do: control.DoInit}); err != nil || named(out.Regions, out.Region) != nil {
			return true, err
		}
		if out.WaitsFor != "" {
			a.say("%s: waiting for %s", out.Region, out.WaitsFor)
		}
		return false, nil
	})
	if err != nil {
		return err
	}
	return a.awaitServing(ctx, out.Region)
}
