package control

import (
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

// raftGroup is this node's part in its region's Raft group.
//
// Raft is unsafe if a voter forgets a vote or an entry, and a disk that was
// emptied or restored from a snapshot makes it forget without knowing. So a
// voter lives in memory, and its identity ends with it. A node that restarts is
// a stranger to the group: it joins without a vote, catches up, and is promoted.
// What must outlast all voters is the State, and every node caches that.
type raftGroup struct {
	id     string
	raft   *raft.Raft
	stream *voteStream
	log    *decisions
	ended  chan struct{}
}

// joinOrLeaveRaft starts or ends this node's Raft group to match its region's State. The
// caller holds mu.
func (a *Agent) joinOrLeaveRaft() {
	home := a.states.named(a.cfg.Region)
	listed := home != nil && slices.Contains(home.Voters, Voter{a.voter, a.cfg.Self.Name})
	switch {
	case a.raftGroup != nil && !listed:
		a.leaveRaftGroup()
	case a.raftGroup == nil && listed && a.vetted && a.ctx.Err() == nil:
		c, err := a.newRaftGroup()
		if err != nil {
			a.stop(err)
			return
		}
		a.raftGroup = c
		a.tasks.Go(func() { a.runRaft(c, home.term()) })
	}
}

// leaveRaftGroup needs mu held. No later Raft group uses the same identity.
func (a *Agent) leaveRaftGroup() {
	if c := a.raftGroup; c != nil {
		shutdown := c.raft.Shutdown()
		close(c.ended)
		// Waiting is what closes the transport. The error is always nil.
		a.tasks.Go(func() { _ = shutdown.Error() })
	}
	a.raftGroup, a.tenure, a.voter = nil, nil, newVoterID(a.process)
}

func (a *Agent) newRaftGroup() (*raftGroup, error) {
	c := &raftGroup{id: a.voter, stream: a.newVoteStream(), log: &decisions{publish: a.publish}, ended: make(chan struct{})}
	cfg := raft.DefaultConfig()
	cfg.LocalID, cfg.Logger = raft.ServerID(c.id), newRaftLog(a.cfg.Log)
	cfg.HeartbeatTimeout, cfg.ElectionTimeout, cfg.LeaderLeaseTimeout = electionTimeout, electionTimeout, electionTimeout
	// Followers learn decisions from the leader's calls, as other members do.
	cfg.CommitTimeout = electionTimeout
	// Each entry is a whole State, so old ones are of no use.
	cfg.SnapshotThreshold, cfg.TrailingLogs, cfg.SnapshotInterval = 16, 8, 5*time.Second
	cfg.ShutdownOnRemove, cfg.NoLegacyTelemetry = false, true
	transport := raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: c.stream, MaxPool: 2, MaxRPCsInFlight: 1, Timeout: callTimeout, Logger: cfg.Logger,
	})
	store := raft.NewInmemStore()
	var err error
	c.raft, err = raft.NewRaft(cfg, c.log, store, store, newSnapshots(), transport)
	return c, err
}

// await returns the outcome of a request to Raft. That leaves some unanswered for ever when it
// shuts down, unless their ShutdownCh is set, and the types that have that field are not exported.
func (c *raftGroup) await(f raft.Future) error {
	if ends := reflect.Indirect(reflect.ValueOf(f)).FieldByName("ShutdownCh"); ends.CanSet() {
		ends.Set(reflect.ValueOf(c.ended))
	}
	return f.Error()
}

// bootstrap gives a new group its voters, and stands for election at once.
func (c *raftGroup) bootstrap(voters []Voter) error {
	var group raft.Configuration
	for _, v := range voters {
		group.Servers = append(group.Servers, raft.Server{ID: raft.ServerID(v.ID), Address: raft.ServerAddress(v.ID)})
	}
	if err := c.raft.BootstrapCluster(group).Error(); err != nil {
		return err
	}
	// Shortening the timeout makes Raft check it now.
	usual := c.raft.ReloadableConfig()
	longer := usual
	longer.HeartbeatTimeout, longer.ElectionTimeout = 2*electionTimeout, 2*electionTimeout
	return errors.Join(c.raft.ReloadConfig(longer), c.raft.ReloadConfig(usual))
}

// runRaft leads whenever Raft says so, until the Raft group ends.
func (a *Agent) runRaft(c *raftGroup, term uint32) {
	for {
		select {
		case <-c.raft.LeaderCh():
			a.lead(c, term)
		case <-c.ended:
			return
		}
	}
}

// decisions is the Raft state machine. Each entry replaces the State.
type decisions struct {
	last    atomic.Pointer[State]
	publish func(*State)
}

var errOvertaken = errors.New("another decision came first")

// Apply takes only the direct successor of the last entry, so that a plan made
// from an outdated State has no effect.
func (d *decisions) Apply(entry *raft.Log) any {
	var s *State
	if err := json.Unmarshal(entry.Data, &s); err != nil {
		return err
	}
	if last := d.last.Load(); last != nil && s.Version != last.Version+1 {
		return errOvertaken
	}
	d.last.Store(s)
	d.publish(s)
	return nil
}

func (d *decisions) Snapshot() (raft.FSMSnapshot, error) { return snapshot{d.last.Load()}, nil }

func (d *decisions) Restore(from io.ReadCloser) error {
	var s *State
	if err := json.NewDecoder(from).Decode(&s); err != nil || s == nil {
		return err
	}
	d.last.Store(s)
	d.publish(s)
	return nil
}

type snapshot struct{ state *State }

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	_, err := sink.Write(encode(s.state))
	return errors.Join(err, sink.Close())
}

func (snapshot) Release() {}
