package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

// Verb says what a Command does. Doing it twice does no more than once.
type Verb string

// The verbs that an operator can use.
const (
	// DoList changes nothing, and DoSurvey also calls each member of Region.
	DoList   Verb = "list"
	DoSurvey Verb = "survey"
	// DoDrain moves all replicas off Nodes, and DoUndrain lets them have replicas again.
	DoDrain   Verb = "drain"
	DoUndrain Verb = "undrain"
	// DoRestart restarts the first of Nodes, if it is still that Process and its groups can spare it.
	DoRestart Verb = "restart"
	// DoRestartAll restarts at once every node that is still one of Processes. It checks nothing.
	DoRestartAll Verb = "restart-all"
	// DoCheck changes nothing, and is refused if DoRestart would be. With Together, the peer protocol may change.
	DoCheck Verb = "check"
	// DoTune gives a Tuning to the first of Nodes.
	DoTune Verb = "tune"
	// DoBootstrap starts a Raft group among the nodes that answer, however few.
	DoBootstrap Verb = "convene"
	// DoRecover gives up the absent holders of the groups that are down. Nodes count
	// as absent, though the leader may have heard from them a moment ago.
	DoRecover Verb = "recover"
	// DoInit lets the node that is asked found its region, and the cluster if there is none.
	// If that region, or Region, is being founded, it lets its nodes go on; see permit.go.
	DoInit Verb = "init"
	// DoInvite lets the nodes of a new Region found it.
	DoInvite Verb = "invite"
	// DoClose has a Region refuse all clients, so that it can be retired with no loss.
	// DoOpen takes that back.
	DoClose Verb = "close"
	DoOpen  Verb = "open"
	// DoRetire ends Regions for good.
	DoRetire Verb = "retire"
	// These take the steps of a change of Scope, if the table is still as Seen.
	DoProposeScope  Verb = "propose-scope"
	DoAdvanceScope  Verb = "advance-scope"
	DoWithdrawScope Verb = "withdraw-scope"
	// These do the same for a change of Home.
	DoProposeHomes Verb = "propose-homes"
	DoCommitHomes  Verb = "commit-homes"

	doCharter  Verb = "charter"
	doWindDown Verb = "wind-down"
)

// Command is a request to the control plane.
type Command struct {
	Do      Verb     `json:"do"`
	Region  string   `json:"region,omitempty"`
	Regions []string `json:"regions,omitempty"`
	Nodes   []string `json:"nodes,omitempty"`
	Process string   `json:"process,omitempty"`
	Charter *State   `json:"charter,omitempty"`

	Processes []string `json:"processes,omitempty"`
	Together  bool     `json:"together,omitempty"`
	Tuning    Tuning   `json:"tuning,omitzero"`

	Scope topology.Scope         `json:"scope,omitzero"`
	Home  topology.HomeChange    `json:"home,omitzero"`
	Seen  topology.ScopesVersion `json:"seen,omitzero"`
	// Left is what the shards that the prefix leaves have lost.
	Left topology.LeftLoss `json:"left,omitzero"`
	// LeftFormat is the sender's topology.LeftLossFormat.
	LeftFormat int `json:"left_format,omitempty"`
	// WoundDown says that the other regions have all the writes of the one to retire, since
	// the closing that ClosedBy names. AbandonScopes lets it be the last of a scope.
	WoundDown     bool   `json:"wound_down,omitempty"`
	ClosedBy      uint64 `json:"closed_by,omitempty"`
	AbandonScopes bool   `json:"abandon_scopes,omitempty"`
	// AcceptLoss sets topology.Region.LossAccepted for the regions to retire.
	AcceptLoss bool `json:"accept_loss,omitempty"`
}

// Outcome is the answer to a Command.
type Outcome struct {
	// Region is that of the node that answered.
	Region  string   `json:"region"`
	Regions []*State `json:"regions"`
	Present Present  `json:"present,omitempty"`
	// WaitsFor is what the node last said that it was waiting for.
	WaitsFor string `json:"waits_for,omitempty"`
}

// AdminPath is where a node's HTTP address takes Commands.
const AdminPath = "/admin/control"

// ServeHTTP carries out an operator's Command, whichever node it concerns. The
// caller has checked the admin credential.
func (a *Agent) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	serveJSON(w, r, func(c *Command) (any, error) { return a.Do(r.Context(), *c) })
}

// Do carries out an operator's Command. Errors other than RefusedError may pass.
func (a *Agent) Do(ctx context.Context, c Command) (Outcome, error) {
	present, err := a.route(ctx, c)
	a.mu.Lock()
	defer a.mu.Unlock()
	return Outcome{a.cfg.Region, a.states.newerThan(versions{}), present, a.notice}, err
}

func (a *Agent) route(ctx context.Context, c Command) (Present, error) {
	all, _ := a.watch()
	s := all.named(c.Region)
	switch {
	case c.Do == DoInit && c.Region == "":
		a.initialize(ctx, all.named(a.cfg.Region))
		return nil, nil
	case all.named(a.cfg.Region) == nil:
		return nil, errors.New("this node has not joined a cluster yet")
	case c.Do == DoList:
		return nil, nil
	case c.Do == DoRestartAll:
		return nil, a.restartAll(ctx, all, c)
	case c.Do == DoRetire:
		return nil, a.retire(ctx, all, c)
	case s != nil && s.Retired:
		return nil, RefusedError(retiredError(s.Name).Error())
	case c.Do == DoInvite:
		if err := topology.CheckName(c.Region); err != nil {
			return nil, RefusedError(err.Error())
		}
		return nil, a.toLeader(ctx, all.registrar(), c)
	case slices.Contains([]Verb{DoProposeScope, DoAdvanceScope, DoWithdrawScope, DoProposeHomes, DoCommitHomes}, c.Do):
		return nil, a.toLeader(ctx, all.registrar(), c)
	case s == nil:
		return nil, RefusedError(fmt.Sprintf("there is no region %q", c.Region))
	}
	if c.Do == DoClose {
		if err := CheckRetirement(all.toMap(), s.Index, false); err != nil {
			return nil, err
		}
	}
	switch c.Do {
	case DoInit:
		a.initialize(ctx, s)
		return nil, nil
	case DoSurvey:
		present := a.survey(ctx, s, callTimeout, message{WantVitals: true})
		if cmp.Or(ctx.Err(), a.ctx.Err()) != nil { // its calls were broken off, and those nodes would pass for silent
			return nil, errors.New("this node is stopping")
		}
		return present, nil
	case DoDrain, DoUndrain, DoRecover, DoClose, DoOpen:
		return nil, a.toLeader(ctx, s, c)
	case DoCheck, DoRestart, DoTune, DoBootstrap:
		for _, r := range a.survey(ctx, s, callTimeout, message{}) {
			if slices.Contains(c.Nodes, r.Name) {
				_, err := a.exchange(ctx, r.address(), message{Command: &c})
				return nil, err
			}
		}
		return nil, fmt.Errorf("%q does not answer", c.Nodes)
	}
	return nil, RefusedError(fmt.Sprintf("this release has no command %q", c.Do))
}

// obey carries out a Command that another node has passed to this one.
func (a *Agent) obey(ctx context.Context, c Command) error {
	switch c.Do {
	case DoCheck:
		return a.checkSuccessor(ctx, c.Together)
	case DoTune:
		return a.tune(c.Tuning)
	case DoRestartAll:
		if slices.Contains(c.Processes, a.process) {
			notify(a.restart)
		}
		return nil
	case DoRestart:
		if c.Process != a.process {
			return nil
		}
		if err := a.checkSuccessor(ctx, false); err != nil {
			return err
		}
		return a.restartIfSpared(ctx)
	case DoInit:
		if home := a.home(); home != nil {
			a.permit(home.Version)
		}
		return nil
	case DoBootstrap:
		return a.bootstrap(a.ctx, true)
	}
	a.mu.Lock()
	t := a.tenure
	a.mu.Unlock()
	if t != nil {
		o := order{c, make(chan error, 1)}
		select {
		case t.commands <- o:
			return <-o.done
		case <-t.over:
		case <-ctx.Done():
		}
	}
	return fmt.Errorf("%q is not the leader", a.cfg.Self.Name)
}

func (a *Agent) checkSuccessor(ctx context.Context, together bool) error {
	if a.cfg.CheckSuccessor == nil {
		return nil
	}
	if err := a.cfg.CheckSuccessor(ctx, together); err != nil {
		return RefusedError(fmt.Sprintf("%q keeps running, since it would not start again: %v", a.cfg.Self.Name, err))
	}
	return nil
}

// execute carries out a Command that is the Raft group's to decide.
func (t *tenure) execute(c Command) (err error) {
	all, _ := t.agent.watch()
	home := all[t.index]
	next, present := home.draft(), t.look(home).present
	// The rest of the region may have a Raft group of its own by now. Only the operator's
	// word on the absent nodes is taken without them.
	if c.Do != DoDrain && c.Do != DoUndrain && c.Do != DoRecover && !home.hasMajority(present.has) {
		return fmt.Errorf("the leader of region %q does not hear from over half of the nodes with replicas", home.Name)
	}
	switch c.Do {
	case DoDrain, DoUndrain:
		err = next.setDraining(c.Nodes, c.Do == DoDrain, present)
	case DoRecover:
		if time.Since(t.started) < home.silentAfter() {
			return errors.New("the leader is new, and has yet to hear from all nodes")
		}
		err = next.recoverGroups(present, c.Nodes)
	case DoInvite:
		if all.named(c.Region) == nil && !slices.Contains(next.Invited, c.Region) {
			next.Invited = append(next.Invited, c.Region)
			_, err = all.freeIndex()
		}
	case DoClose, DoOpen, doWindDown:
		err = next.stepRetirement(c)
	case DoProposeScope, DoAdvanceScope, DoWithdrawScope, DoProposeHomes, DoCommitHomes:
		err = t.stepScopes(all, next, c)
	case doCharter:
		err = next.register(all, c.Charter)
	default:
		err = RefusedError(fmt.Sprintf("the leader's release has no command %q", c.Do))
	}
	if err == nil && c.Do == DoRecover && next.Founding {
		t.agent.permit(home.Version + 1)
	}
	if err != nil || next.sameAs(home) {
		return err
	}
	t.agent.cfg.Log.Info("carrying out a command", "do", c.Do, "nodes", c.Nodes)
	return t.decide(home, next)
}

func (s *State) setDraining(names []string, drain bool, present Present) error {
	for _, name := range names {
		if !drain {
			s.Forgotten = slices.DeleteFunc(s.Forgotten, func(forgotten string) bool { return forgotten == name })
		}
		m, ok := s.Member(name)
		if i := slices.Index(s.Draining, m.ID); ok && drain && i < 0 {
			s.Draining = append(s.Draining, m.ID)
		} else if !drain && i >= 0 {
			s.Draining = slices.Delete(s.Draining, i, i+1)
		}
	}
	list := s.Planned(present)
	for i := range list {
		// Whether the replicas have somewhere to go does not hang on a passing silence.
		list[i].Health = plan.Alive
	}
	load := plan.Retarget(s.Target, s.Groups, plan.Index(list), false).Load()
	for _, name := range names {
		if m, _ := s.Member(name); drain && load[m.ID] > 0 {
			return RefusedError(fmt.Sprintf("the replicas of %q have nowhere to go that keeps three zones; add a node in zone %q first", name, m.Zone))
		}
	}
	return nil
}

func (s *State) recoverGroups(present Present, gone []string) (err error) {
	for _, name := range gone {
		delete(present, name)
	}
	nodes := plan.Index(s.Planned(present))
	if len(plan.Down(s.Groups, nodes)) > 0 {
		s.Founding, s.Recovered = true, true
		s.Groups, s.Target, err = plan.Recover(s.Groups, s.Target, nodes, s.GrantFloor)
	}
	return err
}
