package control

import (
	"math/rand/v2"
	"sync"
	"time"
)

// errand tracks the leader's calls to one member, or to one other region.
type errand struct {
	busy sync.Mutex
	// The rest is guarded by busy. A futile call left as much to do as before.
	failed, futile bool
	doneAt         time.Time
}

// spread brings new States to the region's members and to other regions, and
// keeps calling silent members, which may be back with an empty disk.
func (t *tenure) spread() {
	a := t.agent
	errands := map[address]*errand{}
	// A call that ends may leave more to do.
	ended := make(chan struct{}, 1)
	var pause time.Duration
	run := func(key, to address, due func(*errand) bool) {
		if errands[key] == nil {
			errands[key] = &errand{}
		}
		e := errands[key]
		if !e.busy.TryLock() {
			return
		}
		if e.failed || e.futile {
			pause = retryEvery
		}
		if !due(e) || time.Since(e.doneAt) < retryEvery && (e.failed || e.futile) {
			e.busy.Unlock()
			return
		}
		a.tasks.Go(func() {
			defer notify(ended)
			defer e.busy.Unlock()
			before, _ := a.watch()
			_, err := a.exchange(a.ctx, to, message{})
			after, _ := a.watch()
			e.futile = before == after && due(&errand{doneAt: time.Now()})
			e.failed, e.doneAt = err != nil, time.Now()
			if e.failed {
				a.doubt(to)
			}
			// Seeds lead back to a region whose every address has changed.
			if e.failed && key != to && rand.IntN(4) == 0 {
				a.tasks.Go(func() { a.callSeed(message{}) })
			}
		})
	}
	for {
		all, changed := a.watch()
		home := all[t.index]
		pause = max(idleTick, min(home.reportEvery()/4, gossipEvery))
		for _, to := range home.addresses() {
			run(to, to, func(*errand) bool { return a.lacks(to, all) || t.overdue(to.Name, home) })
		}
		for _, s := range all {
			if s == nil || s == home || s.Retired {
				continue
			}
			to, known := a.leaderOf(s)
			if !known {
				to = pick(s.addresses())
			}
			run(address{Region: s.Name}, to, func(e *errand) bool {
				return !known || a.lacks(to, all) || time.Since(e.doneAt) >= gossipEvery
			})
		}
		select {
		case <-changed:
		case <-ended:
		case <-time.After(pause):
		case <-t.over:
			return
		}
	}
}

// lacks reports whether a peer may not have all of these States.
func (a *Agent) lacks(peer address, all states) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return all.newerThan(a.versions[peer]) != nil
}

// overdue leaves room for a member that is short of processor time. Calling all
// of those would add to what holds them up.
func (t *tenure) overdue(name string, home *State) bool {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	return time.Since(t.heard[name].at) > home.reportEvery()+callTimeout/2
}
