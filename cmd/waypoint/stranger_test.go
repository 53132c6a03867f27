package main

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

func regionOf(t *testing.T, cluster *devtest.Cluster, name string) transfer.Region {
	t.Helper()
	region, _, _, err := clusterFlags{Dir: cluster.Dir()}.clientOptions(t.Context(), name)
	if err != nil {
		t.Fatal(err)
	}
	return region
}

func TestATransferLeavesAnAddressThatHasGoneToAStranger(t *testing.T) {
	t.Parallel()
	const keys = 300
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true})}
	other := devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true})
	east, m, _, err := clusterFlags{Dir: s.cluster.Dir()}.clientOptions(t.Context(), "us-east")
	if err != nil {
		t.Fatal(err)
	}
	s.cluster.Fault("cut us-east us-west")
	conn, set := s.dial("us-east-1"), []string{"MSET"}
	for i := range keys {
		set = append(set, fmt.Sprint("fare:", i), "399")
	}
	testutil.Eventually(t, "the fares are set", func() bool { return conn.Do(set...).Err() == nil })
	for i, stranger := range []string{s.cluster.Node("us-west-1").Addr, other.Node("us-east-1").Addr, other.Node("us-west-1").Addr} {
		east.Addrs[0] = stranger
		loader := testutil.Must(transfer.NewLoader(t.Context(), east))
		testutil.NoError(t, loader.Import(t.Context(), func(yield func(transfer.Row, error) bool) {
			for j := 0; j < keys && yield(transfer.Row{Key: fmt.Sprint("seat:", i, ":", j)}, nil); {
				j++
			}
		}))
		if loader.Close(); resptest.Dial(t, stranger).Do("DBSIZE").Int != 0 {
			t.Errorf("an import gave rows to %s", stranger)
		}
		got := map[string]bool{}
		err := transfer.FromWaypoint(t.Context(), east, m, "fare:*", func(page []transfer.Row) error {
			for _, row := range page {
				got[row.Key] = true
			}
			return nil
		})
		if err != nil || len(got) != keys {
			t.Errorf("beside %s, the export has %d keys of %d: %v", stranger, len(got), keys, err)
		}
	}
}
