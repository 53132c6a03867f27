package control

import (
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

func TestOnlyTheRetirementsInAFileOfTheFirstFormatAreOld(t *testing.T) {
	c := &cache{dir: t.TempDir()}
	first := `{"format":1,"state":{"name":"a","version":9223372036854775807,"retired":true,"cluster":7,"shards":1,"index":0}}`
	if err := os.WriteFile(c.path(0), []byte(first), 0o600); err != nil {
		t.Fatal(err)
	}
	later := &State{Region: topology.Region{Name: "b", Version: retiredVersion, Retired: true}, Cluster: 7, Shards: 1, Index: 1}
	if err := c.save(states{1: later}); err != nil {
		t.Fatal(err)
	}
	all, err := c.load(slog.Default())
	if err != nil || !all[0].RetiredByOldRelease || all[1].RetiredByOldRelease {
		t.Errorf("got %+v and %+v, %v", all[0], all[1], err)
	}
}

func TestTheCheckOfADirectoryKnowsWhoseItIs(t *testing.T) {
	dir, self := t.TempDir(), topology.Node{Name: "a1", Zone: "x"}
	home := &State{Cluster: 7, Shards: 1, Target: make(plan.Target, 1)}
	home.Region = topology.Region{Name: "a", Version: 1, Nodes: []topology.Node{self}, Groups: make([]topology.Group, 1)}
	if err := errors.Join(CheckDir(dir, "a", self), newCache(dir, "a", self.Name).save(states{home}), CheckDir(dir, "a", self)); err != nil {
		t.Fatal(err)
	}
	for what, err := range map[string]error{
		"region": CheckDir(dir, "b", self),
		"name":   CheckDir(dir, "a", topology.Node{Name: "a2", Zone: "x"}),
		"zone":   CheckDir(dir, "a", topology.Node{Name: "a1", Zone: "y"}),
	} {
		if err == nil {
			t.Errorf("another %s passes", what)
		}
	}
}
