package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/control"
)

// Tune changes running nodes, chosen as Restart chooses them. It fails in the end if some refused or did not answer.
func (a *Admin) Tune(ctx context.Context, names []string, only string, t control.Tuning) error {
	due, silent, err := a.choose(ctx, names, only, "tune")
	if err != nil {
		return err
	}
	var failures []error
	for _, r := range due {
		if _, err := a.do(ctx, control.Command{Do: control.DoTune, Region: r.Region, Nodes: []string{r.Name}, Tuning: t}); ctx.Err() != nil {
			return err
		} else if err != nil {
			failures = append(failures, err)
		}
	}
	a.say("changed %d of %d nodes, each until it next starts", len(due)-len(failures), len(due)+len(silent))
	if len(silent) > 0 {
		failures = append(failures, fmt.Errorf("%q did not answer", silent))
	}
	return errors.Join(failures...)
}
