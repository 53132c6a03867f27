package compat

import (
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestAMarkCarriesASessionBetweenRegions(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, Nodes: 3, NoRace: true})
	east, west := resptest.Dial(t, cluster.Node("us-east-1").Addr), resptest.Dial(t, cluster.Node("us-west-1").Addr)
	mark, value := string(west.Do("WP.PIN", "new").Text), 0
	// The header has the west's mark. A write in the east is in it only by the pin.
	relay := func(writer, reader *resptest.Conn) {
		for range 5 {
			value++
			sender := writer.Do("WP.SET", "seat", fmt.Sprint(value), "new", "ID", "*").Text
			west.Expect(fmt.Sprintf("WP.PIN %s %s", sender, mark), "$"+mark)
			got := resptest.Text(reader.Do("WP.GET", "seat", string(reader.Do("WP.SYNC", mark).Text)))
			if !strings.HasSuffix(got, fmt.Sprintf(" $%d]", value)) {
				t.Fatalf("read %s after the write of %d", got, value)
			}
		}
	}
	relay(west, east)
	relay(east, west)

	cluster.Fault("pause us-west-2")
	relay(west, east)
	cluster.Fault("resume us-west-2")

	cluster.Fault("cut us-west")
	east.Send("WP.SYNC " + mark + "\r\nWP.SYNC new ALL\r\n")
	for range 2 {
		if got := east.Reply(); !resptest.Retryable(got) {
			t.Errorf("a sync across a cut gave %s", resptest.Text(got))
		}
	}
	cluster.Fault("heal")
	relay(west, east)
}
