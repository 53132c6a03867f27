package admin

import (
	"context"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/control"
)

// RestartAll restarts every node at the same moment, which lets them change to another peer protocol.
func (a *Admin) RestartAll(ctx context.Context) error {
	regions, err := a.live(ctx)
	if err != nil {
		return err
	}
	var due []*control.Report
	for _, s := range regions {
		reports, silent, err := a.callRoll(ctx, batch{region: s.Name})
		if err != nil {
			return err
		} else if len(silent) > 0 {
			return fmt.Errorf("no node was restarted, since %q did not answer; start them, or drain them", silent)
		}
		due = append(due, reports...)
	}
	if err := a.checkSuccessors(ctx, due, true); err != nil {
		return err
	}
	all := control.Command{Do: control.DoRestartAll}
	for _, r := range due {
		all.Processes = append(all.Processes, r.Process)
	}
	a.say("restarting all %d nodes", len(due))
	if _, err := a.do(ctx, all); err != nil {
		return err
	}
	for _, old := range due {
		if err := a.awaitReturn(ctx, old, &all); err != nil {
			return fmt.Errorf("%q does not serve yet, so look at its log, and restart it by hand if it runs the old release: %w", old.Name, err)
		}
	}
	a.say("all %d nodes are ready", len(due))
	return nil
}
