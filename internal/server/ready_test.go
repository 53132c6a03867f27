package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestReadyIsRefusedBeforeThereIsANode(t *testing.T) {
	c := startBare(t, 10).dial()
	c.Send(string(resp.AppendCommand(nil, "WP.READY")))
	if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, "-"+errStarting.Error()) {
		t.Errorf("got %s", got)
	}
}

func TestReadySaysWhetherEveryReplicaServes(t *testing.T) {
	r := start(t)
	c := r.dial()
	c.Expect("WP.READY", "+YES")
	c.Expect("WP.READY now", "-ERR wrong number of arguments")

	// One replica is granted anew, and cannot take office until its peers have the map.
	next := *r.replicaSet.Hosts[0].Map()
	region := *next.Regions[0]
	region.Version, region.Founding, region.Groups = region.Version+1, false, slices.Clone(region.Groups)
	for i := range region.Groups[0] {
		if holder := &region.Groups[0][i].Holder; holder.Node == r.replicaSet.Hosts[0].ID() {
			holder.Grant++
		}
	}
	next.Regions[0] = &region
	r.replicaSet.Hosts[0].SetMap(&next)
	c.Expect("WP.READY", "+NO")
	c.Expect("PING", "+PONG")

	for _, peer := range r.replicaSet.Hosts[1:] {
		peer.SetMap(&next)
	}
	hosttest.Eventually(t, "the node is ready again", func() bool { return resptest.Text(c.Do("WP.READY")) == "+YES" })
}

func TestATransactionIsRefusedBeforeThereIsANode(t *testing.T) {
	c := startBare(t, 10).dial()
	c.Send("MULTI\n")
	if got := resptest.Text(c.Reply()); got != "-"+errStarting.Error() {
		t.Errorf("got %q", got)
	}
}
