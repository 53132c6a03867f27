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
	if !ls.acquire(key, waiter, missed, false, now+termAfter(now-start)) {
		t.Error("it outlasted its holder")
	}
}

func TestALongLoadMayPauseForLonger(t *testing.T) {
	const key, holder, waiter = 7, 1, 3
	for held, term := range map[stamp.Time]stamp.Time{0: 500 * ms, 400 * ms: 500 * ms, 1200 * ms: 1200 * ms, 8000 * ms: 2000 * ms} {
		var ls leases
		missed := stamp.Version{Time: 1}
		ls.acquire(key, holder, missed, false, start)
		for now := start; now <= start+held+term; now += 100 * ms {
			if ls.expire(now); now <= start+held {
				ls.renew(key, holder, now)
			}
			if got := ls.acquire(key, waiter, missed, false, now); got != (now == start+held+term) {
				t.Fatalf("after it was held for %v, the waiter's turn at %v is %t", held, now-start, got)
			}
		}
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
