// Package threads keeps a process on one thread until that is not enough.
//
// With several, Go wakes another whenever a goroutine becomes ready, and that costs more
// than a call does. See journal/decisions/speed/one-thread-until-busy.md.
package threads

import (
	"cmp"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// window is how often the process's use of processors is looked at.
	window = 25 * time.Millisecond
	// A look costs some 40 µs where caches are cold. So one thread that is under
	// lightLoad is looked at only every lightWindow.
	lightLoad, lightWindow = 0.25, 4 * window
	// One thread is full at fullLoad cores. Several take about 1.8 times as long over the
	// same work, so what they do in spareLoad cores leaves one thread room to spare.
	fullLoad, spareLoad = 0.95, 1.4
	// A few are full at fewFullLoad. More than that are worth their while from manyLoad.
	few, fewFullLoad, manyLoad = 4, 3.6, 5
	// A full window brings in a few threads, or then all. They go after spanWindows, if the
	// mean load of those has no need of them.
	spanWindows = 40
)

// Govern moves GOMAXPROCS between one and most, for as long as the process lives.
func Govern(most int) {
	g := governor{most: most, threads: most}
	limit.Store(int64(most))
	use(most)
	if most == 1 {
		return
	}
	go func() {
		var s scarcity
		due := time.NewTimer(window)
		for at, used := time.Now(), WorkTime(); ; due.Reset(g.nextWindow()) {
			least := awaitLook(due.C)
			now, nowUsed := time.Now(), WorkTime()
			if pressed.Swap(false) {
				g.beginSpan()
			}
			if g.note(max(least, float64(nowUsed-used)/float64(now.Sub(at)))) {
				use(g.threads)
			}
			at, used = now, nowUsed
			if g.threads > 1 {
				scarce.Store(s.note(s.meter.since(readWaits())))
			}
		}
	}()
}

// awaitLook ends a window when it is due, or at Behind. It returns the least that its load counts as.
func awaitLook(due <-chan time.Time) float64 {
	select {
	case <-due:
		return 0
	case <-behind:
		return fullLoad
	}
}

// Behind sends on behind if there is one thread, and otherwise sets pressed.
var (
	behind  = make(chan struct{})
	pressed atomic.Bool
)

// Behind says that work is queueing for the process's one thread, if it has only one. That
// brings in more at once. Its use of processors would show it only a window or two later,
// and not at all while a virtual machine's host takes part of the thread's time.
//
// A process that has several keeps them for another span.
func Behind() {
	if !single.Load() {
		pressed.Store(true)
		return
	}
	select {
	case behind <- struct{}{}:
	default:
	}
}

// limit is what Govern was given, if it has been called.
var limit atomic.Int64

// Most returns how many threads the process may use.
func Most() int { return cmp.Or(int(limit.Load()), runtime.GOMAXPROCS(0)) }

func use(threads int) {
	runtime.GOMAXPROCS(threads)
	single.Store(threads == 1)
}

// WorkTime returns the CPU time that the process has used, but for spinning.
func WorkTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano() - spun.Load())
}

type governor struct {
	most, threads int
	// windows have passed of the present span, and sum is of their loads.
	windows int
	sum     float64
	// light says that the last window's load was.
	light bool
}

func (g *governor) nextWindow() time.Duration {
	if g.threads == 1 && g.light {
		return lightWindow
	}
	return window
}

func (g *governor) beginSpan() { g.windows, g.sum = 0, 0 }

// note takes a window's load, in cores, and reports whether threads has changed.
func (g *governor) note(load float64) bool {
	before := g.threads
	g.light = load < lightLoad
	if g.threads == 1 {
		if load >= fullLoad {
			g.threads = min(few, g.most)
		}
		return g.threads != before
	}
	if load >= fewFullLoad {
		g.threads = g.most
	}
	g.windows++
	g.sum += load
	if g.windows == spanWindows {
		if g.sum < spareLoad*spanWindows {
			g.threads = 1
		} else if g.sum < manyLoad*spanWindows {
			g.threads = min(few, g.most)
		}
		g.beginSpan()
	}
	return g.threads != before
}
