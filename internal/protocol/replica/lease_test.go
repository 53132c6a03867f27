package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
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

func TestNobodyWaitsAfterTwoFailuresThatWereNotedInTheCache(t *testing.T) {
	const key, waiter = 7, 99
	for _, raises := range []bool{false, true} {
		var ls leases
		missed := stamp.Version{Time: 2}
		ls.acquire(key, 1, missed, false, start)
		for loader := uint64(1); loader <= maxFailures; loader++ {
			if ls.acquire(key, waiter, missed, false, start) {
				t.Fatalf("a waiter loads beside loader %d", loader)
			}
			if raises {
				missed = missed.Plus(1)
			} else {
				ls.end(key)
			}
			ls.acquire(key, loader+1, missed, false, start)
			ls.release(key, loader, start)
			ls.release(key, loader, start) // a copy
		}
		if !ls.acquire(key, waiter, missed, false, start) {
			t.Errorf("with raises %t, callers still load one by one", raises)
		}
		if ls.acquire(key, 1, missed, false, start+leaseTerm); ls.acquire(key, waiter, missed, false, start+leaseTerm) {
			t.Error("the failures are never forgotten")
		}
	}
}

func TestNobodyWaitsForAFillThatWouldNotBeShown(t *testing.T) {
	if s := new(reads); !s.givesTurn(7, 1, mvcc.MissOfDecided, mvcc.Clash{}) || !s.givesTurn(7, 3, mvcc.MissOfDecided, mvcc.Clash{}) {
		t.Error("a caller waits")
	}
}
