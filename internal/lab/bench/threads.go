package bench

import (
	"math"
	"runtime"
)

// With several threads, Go wakes another whenever a goroutine becomes ready. At a light
// load that is a third of the generator's CPU, which the nodes beside it could have had.
// See journal/decisions/checking/client-and-generator-cpu.md.

// opsPerThread keeps a thread under half full, so that it keeps up on a busy machine.
const opsPerThread = 30_000

// threadsFor returns how many of so many threads a rate needs.
func threadsFor(rate float64, most int) int { return min(int(math.Ceil(rate/opsPerThread)), most) }

// spareThreads gives up the threads that the load does not need, until restore is called.
// A crowd needs them all.
func (g *generator) spareThreads() (restore func()) {
	if !g.target.FewThreads || g.cfg.Crowd.Sessions > 0 {
		return func() {}
	}
	before := runtime.GOMAXPROCS(threadsFor(g.cfg.Rate*g.share(), runtime.GOMAXPROCS(0)))
	return func() { runtime.GOMAXPROCS(before) }
}
