package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestOnlyItsHolderRenewsALease(t *testing.T) {
	const key, holder, waiter = 7, 1, 3
	var ls leases
	missed, now := stamp.Version{Time: 1}, start
	ls.acquire(key, holder, missed, false, now)
	for range 20 {
		now += leaseTerm / 3
		ls.expire(now)
		if ls.renew(key, holder, now); ls.acquire(key, waiter, missed, false, now) {
			t.Fatalf("it was lost after %v", now-start)
		}
	}
	ls.renew(key, waiter, now+leaseTerm/2)
	if !ls.acquire(key, waiter, missed, false, now+leaseTerm) {
		t.Error("it outlasted its holder")
	}
}

func TestAWriteEndsALeaseAndAClashDoesNot(t *testing.T) {
	const key, holder, waiter = 7, 1, 3
	for _, clashed := range []bool{false, true} {
		var ls leases
		ls.acquire(key, holder, stamp.Version{Time: 1}, false, start)
		if got := ls.acquire(key, waiter, stamp.Version{Time: 2}, clashed, start); got == clashed {
			t.Errorf("with clashed %t, the waiter's turn is %t", clashed, got)
		}
	}
}
