package server

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestATokenIsPutInItsReplyWithNoAllocation(t *testing.T) {
	c := &pipeline{meter: observe.New(observe.Source{}).Meter()}
	session := &token.Token{Cluster: 1, Now: 9 * stamp.Second, Cut: stamp.Vector{1, 2, 3}}
	reply := append(make([]byte, 0, 512), "+LATER\r\n"...)
	want := resp.AppendBulk(resp.AppendArray([]byte("+LATER\r\n"), 3), session.String()+".other")
	var got []byte
	allocations := testing.AllocsPerRun(10, func() { got = c.appendHead(reply, tokenEach, 2, session, []byte(".other")) })
	if string(got) != string(want) || allocations != 0 {
		t.Errorf("got %q with %v allocations, want %q", got, allocations, want)
	}
}
