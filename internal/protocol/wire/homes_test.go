package wire

import (
	"encoding/json"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestATableKeepsItsHomes(t *testing.T) {
	rule := topology.Home{Set: 6, Prefix: "eu:cart:", Region: 2, Follows: true}
	rule.Waits = topology.Waits{Since: [stamp.MaxRegions]uint64{1: 3}, Halt: topology.Halt{At: 12, Region: 1}, FirstID: 11}
	table := &topology.Scopes{
		Losses:    []topology.LeftLoss{{Prefix: "eu:", At: 5}},
		Homes:     topology.Homes{Epoch: 3, List: []topology.Home{rule}},
		NextHomes: &topology.Homes{Epoch: 4, List: []topology.Home{rule, {Region: 1}}, Resumed: stamp.Vector{9}, Accepted: 10, GivenUp: stamp.Vector{2: 8}, ImportedAt: 13},
	}
	m, err := roundTripOf(&Scopes{Table: table})
	if err != nil {
		t.Fatal(err)
	}
	got, _ := json.Marshal(m.(*Scopes).Table)
	if want, _ := json.Marshal(table); string(got) != string(want) {
		t.Errorf("got %s, want %s", got, want)
	}
}
