package main

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// expectHalt waits out the refusals of a node that is still starting.
func expectHalt(t *testing.T, c *resptest.Conn, command string) {
	t.Helper()
	testutil.Eventually(t, command+" is halted", func() bool {
		c.Send(command + "\r\n")
		reply := c.Reply()
		if reply.Err() == nil {
			t.Fatalf("%s gave %s", command, resptest.Text(reply))
		}
		return strings.Contains(reply.Err().Error(), "an import has halted decisions")
	})
}

func TestNoDecisionComesBetweenARestoresFirstRowAndTheOperatorsWord(t *testing.T) {
	t.Parallel()
	s := startImportInto(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true, Homed: []string{""}})
	s.awaitHalt()
	east, west, client := s.dial("us-east-2"), s.dial("us-west-1"), caller{t: t, token: "new"}
	for _, command := range []string{"INCR sold", "SET seat bob NX", "SET seat bob XX", "DELIFEQ seat ada", "SREM tags x", "HDEL cart bag"} {
		expectHalt(t, east, command)
		expectHalt(t, west, command)
	}
	client.call(west, "WP.SET", "fare", "455", "TOKEN", "ID")
	s.cluster.AwaitVisible(t, client.token)
	s.finish("waypoint home resume", `{"key":"sold","type":"string","value":"1000"}`, `{"key":"seat","type":"string","value":"ada"}`, `{"exported":2}`)
	s.everyNode("MGET sold seat fare", "*[$1000 $ada $455]")

	for _, name := range []string{"us-east-1", "us-east-2", "us-east-3"} {
		s.cluster.Fault("restart " + name)
	}
	east = s.dial("us-east-2")
	expectHalt(t, east, "SET later bob NX")
	wantFailure(t, "after an import", "status", "--check", "--dir", s.cluster.Dir())
	wantOutput(t, "1 cached", "import", "--overwrite", "--dir", s.cluster.Dir(), fileOf(t, `{"key":"sold","type":"string","value":"2000"}`, `{"exported":1}`))

	s.cluster.Home("resume")
	client.do(east, "INCR sold")
	s.everyNode("GET sold", "$2001")
}

func TestOnlyARestoreThatHasBegunHaltsDecisions(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	c, client := resptest.Dial(t, cluster.Node("us-east-1").Addr), caller{t: t, token: "new"}
	wantFailure(t, "line 1", "import", "--dir", cluster.Dir(), fileOf(t, "no export"))
	wantOutput(t, "1 cached", "import", "--overwrite", "--dir", cluster.Dir(), fileOf(t, `{"key":"fare","value":"399"}`, `{"exported":1}`))
	client.do(c, "INCR sold")
	for range 2 {
		wantOutput(t, "waypoint home resume", "import", "--dir", cluster.Dir(), fileOf(t, `{"exported":0}`))
		expectHalt(t, c, "INCR sold")
		cluster.Home("resume")
		client.do(c, "INCR sold")
	}
	c.Expect("GET sold", "$3")
}
