package host

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A lost wake-up hangs it, and the race detector sees any overlap that the counts miss.
func TestAnOwnerOverlapsNobody(t *testing.T) {
	var l sharedLock
	l.init()
	var left, right int
	var owned atomic.Int64
	check := func(turn int) {
		if turn%128 == 0 {
			time.Sleep(2 * time.Millisecond) // so that some waiters sleep
		}
		if left != right {
			t.Errorf("saw %d and %d, from the middle of a change", left, right)
		}
	}
	change := func(turn int) {
		check(turn)
		left++
		runtime.Gosched()
		right++
		owned.Add(1)
	}
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			for turn := range 600 {
				switch turn % 5 {
				case 0:
					l.Lock()
					change(turn)
					l.Unlock()
				case 1:
					l.Lock()
					change(turn)
					l.Downgrade()
					check(turn)
					l.Leave()
				case 2:
					if l.TryLock() {
						change(turn)
						l.Unlock()
					}
				default:
					l.Share()
					check(turn)
					l.Leave()
				}
			}
		})
	}
	if all.Wait(); int64(left) != owned.Load() {
		t.Errorf("%d of %d changes were kept", left, owned.Load())
	}
}

func TestReadersOverlapAndAreToldOfAnOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l sharedLock
		l.init()
		l.slow.Store(true) // spinning would not end while time stands still
		l.Share()
		l.Share()
		var owned atomic.Bool
		go func() {
			l.Lock()
			owned.Store(true)
		}()
		for range 2 {
			if synctest.Wait(); !l.Wanted() || owned.Load() {
				t.Fatalf("with a reader inside, wanted is %v and owned %v", l.Wanted(), owned.Load())
			}
			l.Leave()
		}
		if synctest.Wait(); !owned.Load() {
			t.Error("the owner still waits")
		}
	})
}

func TestAnOwnerThatComesStraightBackWaitsForOneThatIsStarved(t *testing.T) {
	var l sharedLock
	l.init()
	l.Lock()
	var had atomic.Bool
	go func() {
		l.Lock()
		had.Store(true)
		l.Unlock()
	}()
	for !l.asleep.Load() {
		runtime.Gosched()
	}
	l.starved.Store(true)
	l.Unlock()
	if l.Lock(); !had.Load() {
		t.Error("it took the lock out of turn")
	}
	if l.Unlock(); l.starved.Load() {
		t.Error("owners must still get in line, though nobody waits")
	}
}
