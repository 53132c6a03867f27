package main

import (
	"strconv"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

func TestALeaseOutlastsTheNodesThatItBeganWith(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	first, second, third := cluster.Node("us-east-1").Addr, cluster.Node("us-east-2").Addr, cluster.Node("us-east-3").Addr
	conns := []*resptest.Conn{resptest.Dial(t, first), resptest.Dial(t, second), resptest.Dial(t, third)}
	renewals := func(node int) (calls int) {
		if found := renewalCalls.FindSubmatch(conns[node].Do("INFO", "commandstats").Text); found != nil {
			calls, _ = strconv.Atoi(string(found[1]))
		}
		return calls
	}
	east := regionOf(t, cluster, "us-east")
	east.Addrs = []string{first}
	stop := transfer.RetainDeletes(t.Context(), east)
	defer stop()
	testutil.Eventually(t, "the first node gets renewals", func() bool { return renewals(0) >= 3 })
	cluster.Fault("kill us-east-1")
	testutil.Eventually(t, "another gets one", func() bool { return renewals(1)+renewals(2) > 0 })
}
