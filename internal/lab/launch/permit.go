package launch

import (
	"context"
	"io"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// Permit lets a running node found its region, as "waypoint init" does, and does not wait for that.
func Permit(ctx context.Context, n clusterfile.Node, keys string) error {
	a, err := admin.New([]string{n.HTTP}, keys, io.Discard)
	if err != nil {
		return err
	}
	return a.Permit(ctx)
}
