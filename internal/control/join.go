package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// seek returns once this node has its region's State: from the cache, from any
// node that it calls or that calls it, or by founding the region.
func (a *Agent) seek() error {
	f := &founder{Agent: a, answers: map[string]seedAnswer{}}
	if a.home() == nil {
		ctx, cancel := context.WithCancel(a.ctx)
		defer cancel()
		// A loop for each seed, so that a silent one delays no other.
		for _, seed := range a.cfg.Seeds {
			a.tasks.Go(func() { f.poll(ctx, seed) })
		}
	}
	for {
		all, changed := a.watch()
		if home := all.named(a.cfg.Region); home != nil {
			return nil
		}
		if err := f.try(all); err != nil {
			return err
		}
		if !a.sleep(tick/2, changed) {
			return context.Cause(a.ctx)
		}
	}
}

// founder is the state of a node that has no region yet.
type founder struct {
	*Agent
	// count is the number of neighbours, which last grew at grewAt.
	count  int
	grewAt time.Time

	answersMu sync.Mutex
	answers   map[string]seedAnswer
}

// seedAnswer is the first of a seed's nodes that answers, or why none does.
type seedAnswer struct {
	from address
	err  error
}

func (f *founder) poll(ctx context.Context, seed string) {
	for ctx.Err() == nil {
		all, _ := f.watch()
		list, err := f.resolve(ctx, seed)
		list = meetingPlaces(list)
		answer, pause := seedAnswer{err: err}, tick
		reports, err := f.exchangeAll(ctx, list, f.lostMessage(f.mayFound(all) || f.cfg.InitSetting))
		if i := slices.IndexFunc(reports, func(r *Report) bool { return r != nil }); i >= 0 {
			answer.from = address{reports[i].Region, reports[i].Name, list[i].PeerAddr}
			if reports[i].Sought {
				answer.err = errSought
			}
			pause += crowdPause(reports[i])
		} else if err != nil {
			answer.err = err
		}
		f.answersMu.Lock()
		f.answers[seed] = answer
		f.answersMu.Unlock()
		f.sleep(min(pause, idleTick), ctx.Done())
	}
}

// meetingPlaces picks from a seed's many nodes. All call the same few, so that they
// meet. One more at random finds a cluster that those few have forgotten.
func meetingPlaces(list []address) []address {
	if few := topology.Replicas; len(list) > few {
		return append(list[:few:few], pick(list[few:]))
	}
	return list
}

// crowdPause spaces the calls to a seed: the more nodes call it, the less often each may.
func crowdPause(seed *Report) time.Duration { return time.Duration(seed.Crowd) * 2 * time.Millisecond }

// CheckDir says why a node would not start from its cached map. The directory may be in use.
func CheckDir(dir, region string, self topology.Node) error {
	all, err := newCache(dir, region, self.Name).read(slog.New(slog.DiscardHandler))
	if home := all.named(region); err == nil && home != nil {
		return all.checkPlace(home, self)
	}
	return err
}

// checkPlace refuses a node of a retired region, or one that is known in another zone or region.
func (all states) checkPlace(home *State, self topology.Node) error {
	m, member := home.Member(self.Name)
	switch other := all.first(func(s *State) bool { return s.find(self.Name) >= 0 }); {
	case home.Retired:
		return retiredError(home.Name)
	case member && m.Zone != self.Zone:
		return fmt.Errorf("%q is a member in zone %q, not %q; a node in another zone needs another --name", self.Name, m.Zone, self.Zone)
	case !member && other != nil:
		return fmt.Errorf("%q is a member of region %q, not %q; a node in another region needs another --name", self.Name, other.Name, home.Name)
	}
	return nil
}

// checkName refuses to go on if the name belongs to a process that still runs,
// or to a node of another zone or region.
func (a *Agent) checkName() error {
	all, _ := a.watch()
	home, self := all.named(a.cfg.Region), a.cfg.Self
	if m, ok := home.Member(self.Name); ok {
		ctx, cancel := context.WithTimeout(a.ctx, probeTimeout)
		defer cancel()
		if other, err := a.call(ctx, addressOf(home.Name, m), message{}); err == nil && other.From.Process != a.process {
			return fmt.Errorf("a node named %q is already running, at %s; give this one another --name", self.Name, m.PeerAddr)
		}
	}
	if err := all.checkPlace(home, self); err != nil {
		return err
	}
	predecessor, err := a.cache.succeed(a.process)
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.vetted, a.predecessor = true, predecessor
	a.joinOrLeaveRaft()
	return nil
}
