package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

const exportBegins = `{"export_began_unix_ms":1}`

func TestARestoreHaltsDecisionsFromItsStartUntilTheyAreResumed(t *testing.T) {
	t.Parallel()
	s := startSlowImport(t, 2)
	wantOutput(t, "", "home", "set", "cart:", "us-west", "--dir", s.cluster.Dir())
	fmt.Fprintln(s.input, exportBegins)
	expectHalt := func() {
		for _, node := range []string{"us-east-1", "us-west-2"} {
			c := s.dial(node)
			for _, key := range []string{"seat", "cart:bob"} {
				testutil.Eventually(t, "a hold gets the halt's error", func() bool {
					c.Send("SET " + key + " bob NX\r\n")
					reply := resptest.Text(c.Reply())
					if !strings.HasPrefix(reply, "-") {
						t.Fatalf("%s answers a hold of %s with %s", node, key, reply)
					}
					return strings.Contains(reply, "home resume")
				})
			}
		}
	}
	// The rows are read once the halt holds, and so many fill the pipe.
	const fares = 5000
	for i := range fares {
		fmt.Fprintf(s.input, `{"key":"fare:%d","kind":"written","value":"399"}`+"\n", i)
	}
	expectHalt()
	fmt.Fprintf(s.input, `{"key":"sold","type":"string","value":"7"}
		{"key":"cart:ada","type":"string","value":"12A"}
		{"exported":%d}`, fares+2)
	s.input.Close()
	if err := s.cmd.Wait(); err != nil || !strings.Contains(s.output.String(), "home resume") {
		t.Fatalf("error %v:\n%s", err, &s.output)
	}
	expectHalt()
	s.everyNode("MGET sold cart:ada seat", "*[$7 $12A _]")
	wantFailure(t, "after the import of a backup", "status", "--check", "--dir", s.cluster.Dir())
	wantOutput(t, "", "home", "resume", "--dir", s.cluster.Dir())
	client := caller{t: t, token: "new"}
	client.do(s.dial("us-west-1"), "INCR sold")
	s.everyNode("GET sold", "$8")
}

func TestARestoreUndoesNoDeleteThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true})}
	s.cluster.Fault("cut us-west")
	client := caller{t: t, token: "new"}
	client.do(s.dial("us-west-1"), "DEL login")
	wantOutput(t, "2 cached", "import", "--dir", s.cluster.Dir(), "--region", "us-east",
		fileOf(t, `{"key":"login","type":"string","value":"ada"}`, `{"key":"sold","type":"string","value":"7"}`, `{"exported":2}`))
	s.cluster.Fault("heal")
	s.everyNode("MGET login sold", "*[_ $7]")
}
