package control

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// tenure is the state of one term as a region's leader.
type tenure struct {
	*raftGroup
	agent    *Agent
	index    stamp.Region
	term     uint32
	started  time.Time
	wake     chan struct{}
	commands chan order
	over     chan struct{}
	// since is when the leader last lacked a majority. Silence before then
	// counts against nobody.
	since time.Time
	// fallen is the last leader, whose silence is known to have begun at fellAt.
	fallen string
	fellAt time.Time

	// The rest is guarded by agent.mu.
	heard     map[string]heard
	arrivedAt time.Time
}

type heard struct {
	report *Report
	at     time.Time
}

type order struct {
	Command
	done chan error
}

func (a *Agent) lead(c *raftGroup, term uint32) {
	if c.raft.State() != raft.Leader {
		return
	}
	t := &tenure{
		raftGroup: c, agent: a, index: a.home().Index, term: term, started: time.Now(),
		wake: make(chan struct{}, 1), commands: make(chan order),
		over: make(chan struct{}), since: time.Now(), heard: map[string]heard{},
	}
	defer close(t.over)
	a.mu.Lock()
	if a.raftGroup == c {
		a.tenure, a.leaders[a.cfg.Region] = t, a.cfg.Self.Name
		t.fallen, t.fellAt = a.ledBy, a.ledAt
	}
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.tenure == t {
			a.tenure = nil
		}
	}()
	a.cfg.Log.Info("leading the region")
	a.tasks.Go(t.spread)
	for c.raft.State() == raft.Leader {
		planned, _ := a.watch()
		calm, err := t.govern()
		if err != nil {
			a.cfg.Log.Info("a decision was not made", "error", err)
		}
		if calm {
			t.restWhileCalm(planned)
		} else {
			t.rest(time.Duration(len(a.home().Nodes))*planGapPerNode, nil)
			t.rest(tick, t.wake)
		}
	}
}

// restWhileCalm returns once another plan could differ from the last.
func (t *tenure) restWhileCalm(planned states) {
	home := planned[t.index]
	for t.rest(max(idleTick, home.reportEvery()/4), t.wake) {
		if now, _ := t.agent.watch(); now != planned || t.raft.State() != raft.Leader || len(t.look(home).silence) > 0 {
			return
		}
	}
}

// rest carries out commands until d has passed, which it reports, or there is a
// signal on wake.
func (t *tenure) rest(d time.Duration, wake <-chan struct{}) (passed bool) {
	for over := time.After(d); ; {
		select {
		case o := <-t.commands:
			o.done <- t.execute(o.Command)
			t.poke()
			continue
		case <-wake:
		case <-over:
			return true
		case <-t.ended:
		case <-t.raft.LeaderCh():
		}
		return false
	}
}

// record keeps a node's report. The caller holds agent.mu.
func (t *tenure) record(home *State, r Report) {
	last, known := t.heard[r.Name]
	quiet := time.Since(t.started)
	if known {
		quiet = time.Since(last.at)
	}
	holder := r.PeerAddr
	if m, ok := home.Member(r.Name); known {
		holder = last.report.PeerAddr
	} else if ok {
		holder = m.PeerAddr
	}
	// A name passes to another address only once the old one has gone silent, or ended.
	ended := known && r.Predecessor == last.report.Process
	if r.PeerAddr != holder && quiet < home.silentAfter() && !ended {
		return
	}
	if quiet >= home.silentAfter() || home.find(r.Name) < 0 {
		t.arrivedAt = time.Now()
	}
	r.Vitals, r.Versions = Vitals{}, versions{}
	t.heard[r.Name] = heard{&r, time.Now()}
	if !known || !reflect.DeepEqual(last.report, &r) {
		t.poke()
	}
}

// poke makes the leader plan again soon.
func (t *tenure) poke() { notify(t.wake) }

// notify leaves a signal in a channel that has room for one.
func notify(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// view is what the leader knows at one moment.
type view struct {
	present Present
	// silence has an entry for each member that is not present.
	silence map[string]time.Duration
	settled bool
}

func (t *tenure) look(home *State) view {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	v := view{present: Present{}, silence: map[string]time.Duration{}, settled: time.Since(t.arrivedAt) >= arrivalWait}
	for name, h := range t.heard {
		if time.Since(h.at) < home.silentAfter() {
			v.present[name] = h.report
		} else if home.find(name) < 0 {
			delete(t.heard, name)
		}
	}
	for _, n := range home.Nodes {
		if v.present.has(n.Name) {
			continue
		}
		silence := min(time.Since(t.since), time.Since(t.heard[n.Name].at))
		if election := t.since.Sub(t.fellAt); n.Name == t.fallen && t.heard[n.Name].report == nil && silence > callTimeout && election < home.leaderlessLimit() {
			silence += election
		}
		v.silence[n.Name] = silence
	}
	return v
}

// Planned describes a region's members to the planner. None is Dead.
func (s *State) Planned(present Present) []plan.Node {
	list := make([]plan.Node, len(s.Nodes))
	for i, n := range s.Nodes {
		list[i] = plan.Node{Node: n, Draining: slices.Contains(s.Draining, n.ID), Starved: slices.Contains(s.Starved, n.ID)}
		if r := present[n.Name]; r != nil {
			list[i].Health, list[i].Replicas, list[i].Stalling = plan.Alive, r.Replicas, r.Stalling
		}
	}
	return list
}

// govern makes the decisions that are due, and reports whether all is calm.
func (t *tenure) govern() (calm bool, err error) {
	all, _ := t.agent.watch()
	home := all[t.index]
	v := t.look(home)
	next := home.draft()
	next.Scopes = t.agent.newestScopes()
	for _, name := range slices.Sorted(maps.Keys(v.present)) {
		next.admit(v.present[name].Node)
	}
	next.Charters = slices.DeleteFunc(next.Charters, func(first packet) bool { return all[first.Index].Version > first.Version })
	next.Invited = slices.DeleteFunc(next.Invited, func(region string) bool { return all.named(region) != nil })
	if home.mayMove(v.present) {
		t.place(next, v)
	} else {
		t.since = time.Now()
	}
	err = t.tendVoters(next, v)
	if t.log.last.Load() == nil || !next.sameAs(home) {
		return false, t.decide(home, next)
	}
	return err == nil && v.settled && len(v.silence) == 0, err
}

// place plans the replicas of a draft.
func (t *tenure) place(next *State, v view) {
	next.listStarved(v)
	list := next.Planned(v.present)
	load := plan.TargetOf(next.Groups).Load()
	deadAfter, silent := min(t.agent.cfg.DeadAfter, asGoodAsNever), 0
	for _, n := range list {
		if n.Health != plan.Alive && load[n.ID] > 0 {
			silent++
		}
	}
	if silent > stampedeNodes && silent*stampedeShare > len(list) {
		deadAfter *= stampedePatience
	}
	for i, n := range list {
		// Draining a silent node is the operator's word that it is dead.
		if quiet, ok := v.silence[n.Name]; ok && (quiet >= deadAfter+next.reportEvery() || n.Draining && quiet >= next.silentAfter()) {
			list[i].Health = plan.Dead
		}
	}
	nodes := plan.Index(list)
	next.Target = plan.Retarget(next.Target, next.Groups, nodes, v.settled)
	next.Groups = plan.Step(next.Groups, next.Target, nodes, next.GrantFloor)
	next.Founding = next.Founding && len(plan.Down(next.Groups, nodes)) > 0
	for _, n := range list {
		if n.Health == plan.Dead && n.Draining && next.Replicas(n.ID) == 0 && !next.Votes(n.Name) && next.Target.Load()[n.ID] == 0 {
			next.forget(n.Node)
		}
	}
}

// decide commits next as the successor of home.
func (t *tenure) decide(home, next *State) error {
	if home.term() != t.term {
		return errOvertaken
	}
	first := t.log.last.Load() == nil
	next.Version = home.Version + 1
	applied := t.raft.Apply(encode(next), callTimeout)
	if err := t.await(applied); err != nil {
		return err
	}
	if err, _ := applied.Response().(error); err != nil {
		return err
	}
	logChanges(t.agent.cfg.Log, home, next)
	if first {
		// Followers apply an entry when the next arrives, and count as caught up only then.
		return t.await(t.raft.Barrier(callTimeout))
	}
	return nil
}
