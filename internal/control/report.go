package control

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control/plan"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Report is what a node says of itself.
type Report struct {
	topology.Node
	Region   string   `json:"region"`
	Process  string   `json:"process"`
	Versions versions `json:"versions"`
	// Permitted says that an operator lets the node found; see permit.go.
	Permitted bool `json:"permitted,omitempty"`
	// Vetted is set once the node has found no other process with its name.
	Vetted bool `json:"vetted,omitempty"`
	// Predecessor is the last process that had the node's directory; see move.go.
	Predecessor string `json:"predecessor,omitempty"`
	// Crowd tells a lost node how many others are calling, and Sought whether a
	// cluster's data path is.
	Sought bool `json:"sought,omitempty"`
	Crowd  int  `json:"crowd,omitempty"`

	plan.Replicas
	Ready bool `json:"ready,omitempty"`
	// Stopping says that the node may be about to restart; see restart.go.
	Stopping bool `json:"stopping,omitempty"`
	// Stalling says that the node gets too little processor time, and Starved that this has lately lasted; see starved.go.
	Stalling bool `json:"stalling,omitempty"`
	Starved  bool `json:"starved,omitempty"`

	// Voter is the node's Raft identity. Sitting says that it is in use, and
	// CaughtUp that it has applied the Raft group's log.
	Voter    string `json:"voter"`
	Sitting  bool   `json:"sitting,omitempty"`
	CaughtUp bool   `json:"caught_up,omitempty"`
	Leading  bool   `json:"leading,omitempty"`
	// Leader names a leader that the node has heard from lately.
	Leader string `json:"leader,omitempty"`

	Vitals Vitals `json:"vitals,omitzero"`
}

// Vitals change all the time, so they are sent only when asked for.
type Vitals struct {
	Uptime     time.Duration `json:"uptime"`
	Leaderless time.Duration `json:"leaderless"`
	Now        stamp.Time    `json:"now"`
	Cut        stamp.Vector  `json:"cut"`
	Writes     uint64        `json:"writes"`
	// Keys counts those of each shard that the node has a replica of.
	Keys map[keyspace.Shard]int `json:"keys,omitempty"`
	// Holds has the replica.Status.Holds of each of those shards.
	Holds map[keyspace.Shard]stamp.Vector `json:"holds,omitempty"`
	// Unaccepted lists those that wait for the operator to accept the loss of a retired region's last writes.
	Unaccepted []keyspace.Shard  `json:"unaccepted,omitempty"`
	Scopes     node.ScopesStatus `json:"scopes,omitzero"`
}

func (r *Report) address() address { return addressOf(r.Region, r.Node) }

func (a *Agent) report(vitals bool) Report {
	a.mu.Lock()
	r := Report{
		Node: a.cfg.Self, Region: a.cfg.Region, Process: a.process, Permitted: a.permitted(), Versions: a.states.versions(),
		Vetted: a.vetted, Predecessor: a.predecessor, Voter: a.voter, Sitting: a.raftGroup != nil, Leading: a.tenure != nil,
	}
	r.ID, r.CaughtUp = a.id, r.Sitting && a.raftGroup.log.last.Load() != nil
	r.Stopping = a.stopping.Load() > 0
	v := Vitals{Uptime: time.Since(a.started), Leaderless: time.Since(a.ledAt)}
	if home := a.states.named(a.cfg.Region); home != nil && v.Leaderless < 2*home.reportEvery() {
		r.Leader = a.ledBy
	}
	host := a.host
	a.mu.Unlock()

	if host != nil {
		status := host.Status()
		r.Ready = status.Ready
		r.Replicas = plan.Describe(status.Replicas)
		a.mu.Lock()
		r.Stalling, r.Starved = a.hunger.note(time.Now(), status.Stalled.Duration(), status.Worked.Duration(), max(a.cfg.DeadAfter, leastHunger))
		a.mu.Unlock()
		limit := cmp.Or(a.tunedLimit.Load(), a.cfg.MemoryLimit)
		if step := limit / memorySteps; step > 0 {
			r.UsedBytes, r.MaxBytes = (status.MemoryBytes-status.LogBytes)/step*step, limit/100*fullPercent
		}
		v.Keys, v.Holds = map[keyspace.Shard]int{}, map[keyspace.Shard]stamp.Vector{}
		for _, held := range status.Replicas {
			v.Keys[held.Shard], v.Holds[held.Shard] = held.Keys, held.Holds
			if held.UnacceptedLosses != 0 {
				v.Unaccepted = append(v.Unaccepted, held.Shard)
			}
		}
		a.warnIfAwaitsOperator(status.Replicas)
		v.Now, v.Cut, v.Writes, v.Scopes = status.Now, status.Cut, status.Counters.Writes, status.Scopes
	}
	if vitals {
		r.Vitals = v
	}
	return r
}

// warnIfAwaitsOperator logs once each time that groups founded by this node begin to wait.
func (a *Agent) warnIfAwaitsOperator(replicas []replica.Status) {
	awaits := slices.ContainsFunc(replicas, func(s replica.Status) bool { return s.State == replica.AwaitsOperator })
	a.mu.Lock()
	defer a.mu.Unlock()
	if awaits && !a.awaitsOperator {
		a.cfg.Log.Warn("a group may have lost writes that others depend on, and waits for the operator", "run", "waypoint recover "+a.cfg.Region)
	}
	a.awaitsOperator = awaits
}

// reportEvery keeps a leader's idle load to about 12 reports a second.
func (s *State) reportEvery() time.Duration {
	return max(idleTick, time.Duration(len(s.Nodes))*80*time.Millisecond)
}

// silentAfter is how long a report stays good.
func (s *State) silentAfter() time.Duration { return s.reportEvery() + callTimeout }

// follow reports to the leader, early when something has changed, and looks for
// a leader when there is none.
func (a *Agent) follow() {
	var sent Report
	var sentTo address
	var due time.Time
	search := &search{Agent: a}
	for {
		all, changed := a.watch()
		home := all.named(a.cfg.Region)
		if home.Retired {
			a.stop(retiredError(home.Name))
			return
		}
		now := a.report(false)
		now.Versions = versions{}
		switch leader, known := a.leaderOf(home); {
		case leader == sentTo && time.Now().Before(due) && reflect.DeepEqual(now, sent) && (now.Leading || !a.lacks(leader, all)):
		case known && a.reportTo(leader, now):
			search.aloneSince = time.Time{}
			sent, sentTo, due = now, leader, time.Now().Add(home.reportEvery())
		default:
			due = time.Time{}
			search.round(home)
		}
		pause := min(max(idleTick, home.reportEvery()/4), time.Until(due))
		if due.IsZero() {
			pause = tick
		} else if !now.Ready || len(now.Serving) != home.Replicas(now.ID) || len(now.Superseded)+len(now.Waiting) > 0 || now.Sitting != now.CaughtUp {
			pause = tick / 2
		}
		if !a.sleep(pause, changed) {
			return
		}
	}
}

// reportTo returns whether a leader has taken the report.
func (a *Agent) reportTo(leader address, r Report) bool {
	if r.Leading {
		a.mu.Lock()
		defer a.mu.Unlock()
		r.Versions = a.states.versions()
		a.hear(&message{From: r})
		return true
	}
	answer, err := a.exchange(a.ctx, leader, message{})
	if err != nil || !answer.Leading && answer.Leader == leader.Name {
		a.doubt(leader)
	}
	return err == nil && answer.Leading
}
