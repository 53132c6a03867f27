package main

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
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

func TestAnExportLeavesAnAddressThatHasGoneToAStranger(t *testing.T) {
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
		testutil.Eventually(t, "only another cluster refuses a load", func() bool { return (east.NoStrangers(t.Context()) == nil) == (i == 0) })
		got := map[string]bool{}
		err := transfer.FromWaypoint(t.Context(), east, m, "*", func(page []client.Row) error {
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

// Rows may land in a region that evicts, if one of its nodes has taken over a dead node's address.
func TestAnImportAsksEvenTheWritingRegionIfAnotherEvicts(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true})
	wantOutput(t, "west:", "scope", "add", "west:", "us-west", "--dir", cluster.Dir())
	c := &importCmd{clusterFlags: clusterFlags{Dir: cluster.Dir()}, Region: "us-east"}
	east := regionOf(t, cluster, "us-east")
	testutil.Eventually(t, "us-east is asked about the keys that it keeps, and then only us-west's three replicas", func() bool {
		_, s, err := c.regionToLoad(t.Context(), c.Region)
		if err != nil {
			return false
		}
		for id, report := range s.Reports {
			report.Evicts = id.Region() != east.Number
		}
		asked, err := c.regionsToAsk(t.Context(), s, c.Region)
		return err == nil && len(asked) == 4 && asked[0].Number == east.Number && !asked[0].Skips("fare") && asked[0].Skips("west:fare")
	})
}
