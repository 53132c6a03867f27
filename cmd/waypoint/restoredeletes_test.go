package main

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestARestoreUndoesNoDeleteThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	s := startImportInto(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true, Homed: []string{"sold"}})
	s.awaitHalt()
	s.cluster.Fault("cut us-west")
	client := caller{t: t, token: "new"}
	client.do(s.dial("us-west-1"), "DEL login")
	s.finish("3 cached", `{"key":"login","kind":"written","value":"ada"}`, `{"key":"sold","type":"string","value":"7"}`, `{"exported":2}`)
	s.cluster.Fault("heal")
	s.everyNode("MGET login sold", "*[_ $7]")
}
