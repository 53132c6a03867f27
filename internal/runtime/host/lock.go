package host

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/waypoint-cache/waypoint/internal/shared/threads"
)

// sharedLock has one owner, or any number of readers. The owner goes first: readers
// leave once it is wanted.
//
// It differs from sync.RWMutex in two ways; see journal/decisions/speed/reads-on-every-core.md. Waiters
// spin before they sleep, since waking takes longer than most holds. And the lock is not
// kept for a sleeper, which would keep everyone waiting until that had a processor, unless it has waited long.
type sharedLock struct {
	_     cpu.CacheLinePad
	owned atomic.Bool
	// slow says that this hold has outlasted one waiter's spinning, so others need not try.
	slow atomic.Bool
	// next says that a would-be owner is spinning outside the line.
	next atomic.Bool
	// asleep says that the first in line waits for freed.
	asleep atomic.Bool
	// starved says that it has waited for starvedAfter, so that would-be owners must get in line. inLine counts those that are.
	starved atomic.Bool
	inLine  atomic.Int32
	_       cpu.CacheLinePad
	readers atomic.Int32
	_       cpu.CacheLinePad
	// Sleepers queue to fill line. Left wakes an owner that waits for the last reader.
	line, freed, left chan struct{}
}

func (l *sharedLock) init() {
	l.line, l.freed, l.left = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
}

// Lock makes the caller the owner.
func (l *sharedLock) Lock() {
	if l.starved.Load() {
		l.queue(l.tryOwn)
	} else if !l.tryOwn() {
		// One that is ready to take over keeps the lock busy. More would spin for nothing.
		next := l.next.CompareAndSwap(false, true)
		owned := next && l.spin(l.tryOwn)
		if next {
			l.next.Store(false)
		}
		if !owned {
			l.queue(l.tryOwn)
		}
	}
	for !l.unshared() && !l.spin(l.unshared) {
		<-l.left
	}
}

// TryLock is Lock, if that needs no wait.
func (l *sharedLock) TryLock() bool {
	if l.starved.Load() || !l.unshared() || !l.tryOwn() {
		return false
	}
	if !l.unshared() {
		l.Unlock()
		return false
	}
	return true
}

// Unlock ends the ownership.
func (l *sharedLock) Unlock() {
	l.owned.Store(false)
	if l.slow.Load() {
		l.slow.Store(false)
	}
	if l.asleep.Load() && l.asleep.Swap(false) {
		signal(l.freed)
	}
}

// Share makes the caller a reader. It must not block until it has left.
func (l *sharedLock) Share() {
	if !l.tryShare() && !l.spin(l.tryShare) {
		l.queue(l.tryShare)
	}
}

// Downgrade makes the owner a reader.
func (l *sharedLock) Downgrade() {
	l.readers.Add(1)
	l.Unlock()
}

// Leave ends a share.
func (l *sharedLock) Leave() {
	if l.readers.Add(-1) == 0 && l.Wanted() {
		signal(l.left)
	}
}

// Wanted tells a reader that an owner waits for it to leave.
func (l *sharedLock) Wanted() bool { return l.owned.Load() }

func (l *sharedLock) unshared() bool { return l.readers.Load() == 0 }

func (l *sharedLock) tryOwn() bool { return !l.owned.Load() && l.owned.CompareAndSwap(false, true) }

func (l *sharedLock) tryShare() bool {
	if l.Wanted() {
		return false
	}
	l.readers.Add(1)
	if l.Wanted() {
		l.Leave()
		return false
	}
	return true
}

// queue waits in line, and returns once try has succeeded, which only an owner can prevent.
func (l *sharedLock) queue(try func() bool) {
	began := time.Now()
	l.inLine.Add(1)
	l.line <- struct{}{}
	// Asleep is set before each last try, so an Unlock that the try misses will see it.
	for !l.spin(try) {
		if time.Since(began) > starvedAfter {
			l.starved.Store(true)
		}
		l.asleep.Store(true)
		if try() {
			break
		}
		<-l.freed
	}
	if last := l.inLine.Add(-1) == 0; l.starved.Load() && (last || time.Since(began) <= starvedAfter) {
		l.starved.Store(false)
	}
	<-l.line
}

// spin tries until it succeeds, or some waiter finds the hold slow.
func (l *sharedLock) spin(try func() bool) (succeeded bool) {
	ended := threads.Spin(func() bool {
		succeeded = try()
		return succeeded || l.slow.Load()
	})
	if !ended {
		l.slow.Store(true)
	}
	return succeeded
}
