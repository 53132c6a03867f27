package main

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

func TestAClusterWithPlainClientsCanBeExported(t *testing.T) {
	t.Parallel()
	keys := t.TempDir()
	testutil.NoError(t, secure.Create(keys))
	cluster := devtest.Start(t, devtest.Options{Regions: 1, Keys: keys, ServeArgs: []string{"--plain-clients"}, NoRace: true})
	testutil.Eventually(t, "it is exported", func() bool {
		region, m, _, err := clusterFlags{Dir: cluster.Dir(), Keys: keys}.clientOptions(t.Context(), "")
		return err == nil && region.TLS == nil && transfer.FromWaypoint(t.Context(), region, m, "*", func([]transfer.Row) error { return nil }) == nil
	})
}
