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

func TestAfterTwoClashesAnOutrankedRegionSitsOutOneLoad(t *testing.T) {
	const key, loader, load = 7, 1, 2 * stamp.Second
	var ls leases
	now := start
	if !ls.acquire(key, loader, stamp.Version{Time: 1}, true, now) {
		t.Fatal("it waited after one clash")
	}
	for ; now < start+load; now += 100 * ms {
		ls.expire(now)
		ls.renew(key, loader, now)
	}
	for ; !ls.acquire(key, loader, stamp.Version{Time: 2}, true, now); now += 100 * ms {
		ls.expire(now)
	}
	if waited := now - start - load; waited != load+leaseTerm {
		t.Errorf("it waited for %v", waited)
	}
}
