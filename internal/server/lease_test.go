package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

func TestALeaseLastsForAsLongAsItIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVirtual(t).connect(0)
		getsTicket := func(verb, loader string) bool {
			reply := exchange(t, c, []string{"WP.LOAD", "fare", "new", verb, loader})[0]
			if len(reply.Elems) != 3 {
				t.Fatalf("%s gave %v", verb, reply.Err())
			}
			return reply.Elems[2].Kind != resp.Null
		}
		if !getsTicket("LEASE", "first") {
			t.Fatal("the first caller must wait")
		}
		for renewals := range 12 {
			time.Sleep(150 * time.Millisecond)
			if getsTicket("RENEW", "first"); getsTicket("LEASE", "second") {
				t.Fatalf("the lease ended after %d renewals", renewals)
			}
		}
		time.Sleep(2 * time.Second)
		if !getsTicket("LEASE", "second") {
			t.Error("the lease outlasts its renewals")
		}
	})
}
