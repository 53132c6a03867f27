// Package control keeps a cluster's map: who the members are, and who holds
// each replica. Its only output to the data path is an immutable topology.Map, so
// reads and writes carry on while it is down.
//
// Each region has a State, which only that region's Raft group changes. That group has
// three members, and its leader plans the moves. Every node keeps the newest State of
// every region on disk, and passes them on to anyone who has older ones. Raft itself keeps
// nothing on disk; see raftgroup.go for why.
//
// The caller's duties, in order: Start, Join, Run, Close.
package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

// Config is what an Agent is made from.
type Config struct {
	// Self is this node, without its ID.
	Self   topology.Node
	Region string
	// Dir holds the cached map.
	Dir string
	// Seeds are the peer addresses of some nodes, of any region.
	Seeds []string
	// Lookup returns the addresses that a seed's host stands for.
	Lookup func(ctx context.Context, host string) ([]string, error)
	// InitSetting says that the node has a setting by which earlier releases founded a region.
	InitSetting bool
	// Expect is the number of nodes that founding a region waits for, or zero.
	Expect int
	// Shards is used if this node founds the cluster.
	Shards int
	// DeadAfter is the silence after which a node's replicas are rebuilt elsewhere.
	DeadAfter time.Duration
	// MemoryLimit is that of the node, which is given only replicas that fit. Zero
	// is for a node that evicts, and so makes room for any.
	MemoryLimit int64
	// CheckSuccessor, if set, says why the node would not come back from a restart, alone or together with all others.
	CheckSuccessor func(ctx context.Context, together bool) error
	// Tune carries out DoTune, or says why not.
	Tune    func(Tuning) error
	Network Network
	Log     *slog.Logger
}

// Network connects nodes by their peer addresses. A *link.Port is one.
type Network interface {
	Listen(kind link.Kind) net.Listener
	Dial(ctx context.Context, addr string, kind link.Kind) (net.Conn, error)
	// Sought reports whether some cluster's data path is calling this node.
	Sought() bool
	// Prepare begins the handshakes that the data path of node id will need.
	Prepare(id topology.NodeID, cluster *topology.Map)
}

// Host is the data path.
type Host interface {
	SetMap(*topology.Map)
	Status() node.Status
}

// ErrRestart is returned by Run when an operator has asked for a restart.
var ErrRestart = errors.New("an operator asked this node to restart")

// Agent is one node's part in the control plane.
type Agent struct {
	cfg     Config
	process string // tells this run of the node from all others
	started time.Time
	ctx     context.Context // ends with Close, or with a reason for the node to stop
	stop    context.CancelCauseFunc
	tasks   sync.WaitGroup
	client  *http.Client
	server  *http.Server
	votes   net.Listener
	cache   *cache
	restart chan struct{}
	// stopping counts the orders to restart that the node has not refused.
	stopping atomic.Int32
	// tunedLimit, unless zero, has replaced the MemoryLimit of cfg.
	tunedLimit atomic.Int64

	mu      sync.Mutex // guards the rest
	states  states
	packed  [stamp.MaxRegions]packed
	changed chan struct{} // closed and replaced when states or permitFrom changes
	vetted  bool
	// permitFrom is the Version of its region from which an operator lets this process found, or zero.
	permitFrom uint64
	// predecessor is the last process that had this one's directory, if any.
	predecessor string
	id          topology.NodeID
	host        Host
	// contacts are nodes that have called lately in search of a cluster or leader.
	contacts map[address]contact
	calledAt time.Time
	// versions holds what each peer last said that it has.
	versions map[address]versions
	// leaders names each region's leader, as far as is known.
	leaders map[string]string
	// ledAt is when this node last heard from a leader of its own, and ledBy who that was.
	ledAt time.Time
	ledBy string
	// voter is the identity of raftGroup, or else of the next one.
	voter     string
	raftGroup *raftGroup
	promised  uint32
	tenure    *tenure
	notice    string
	// awaitsOperator says that a replica of this node did so at the last report.
	awaitsOperator bool
	hunger         hunger
}

// Start reads the cached map and begins to answer other nodes.
func Start(cfg Config) (*Agent, error) {
	a := &Agent{
		cfg: cfg, process: randomID(), started: time.Now(), cache: newCache(cfg.Dir, cfg.Region, cfg.Self.Name),
		restart: make(chan struct{}, 1),
		changed: make(chan struct{}), contacts: map[address]contact{}, versions: map[address]versions{},
		leaders: map[string]string{}, ledAt: time.Now(),
	}
	a.voter = newVoterID(a.process)
	var err error
	if a.states, err = a.cache.load(cfg.Log); err != nil {
		return nil, err
	}
	a.ctx, a.stop = context.WithCancelCause(context.Background())
	a.listen()
	return a, nil
}

// Join returns this node's identity and a first map. With a cached map that
// needs no other node, and for a wiped member any one node will do.
func (a *Agent) Join(ctx context.Context) (topology.NodeID, *topology.Map, error) {
	defer context.AfterFunc(ctx, func() { a.stop(context.Cause(ctx)) })()
	if err := a.seek(); err != nil {
		return 0, nil, err
	}
	moving, arrived := context.WithCancel(a.ctx)
	defer arrived()
	if m, ok := a.home().Member(a.cfg.Self.Name); ok && m.PeerAddr != a.cfg.Self.PeerAddr {
		cached, _ := a.watch()
		a.cfg.Network.Prepare(m.ID, cached.toMap())
		a.tasks.Go(func() { a.greetSeniors(moving) })
		for _, seed := range a.cfg.Seeds {
			a.tasks.Go(func() { a.announce(moving, seed) })
		}
	}
	if err := a.checkName(); err != nil {
		return 0, nil, err
	}
	a.tasks.Go(a.follow)
	for {
		all, changed := a.watch()
		if m, ok := all.named(a.cfg.Region).Member(a.cfg.Self.Name); ok && m.PeerAddr == a.cfg.Self.PeerAddr {
			a.mu.Lock()
			a.id = m.ID
			a.mu.Unlock()
			// No journal may exist without the map that it belongs to.
			err := a.cache.save(all)
			a.tasks.Go(a.keepCached)
			all, _ = a.watch()
			return m.ID, a.hostMap(all), err
		}
		if !a.sleep(time.Hour, changed) {
			return 0, nil, context.Cause(a.ctx)
		}
	}
}

// Run hands each newer map to host, and reports on its replicas. It returns nil
// when ctx ends, or the reason why the node must stop.
func (a *Agent) Run(ctx context.Context, host Host) error {
	a.mu.Lock()
	a.host = host
	a.mu.Unlock()
	for {
		all, changed := a.watch()
		if err := a.checkStanding(all.named(a.cfg.Region)); err != nil {
			return err
		}
		host.SetMap(a.hostMap(all))
		select {
		case <-changed:
		case <-a.restart:
			return ErrRestart
		case <-ctx.Done():
			return nil
		case <-a.ctx.Done():
			return context.Cause(a.ctx)
		}
	}
}

// checkStanding says why this process may no longer act as its node.
func (a *Agent) checkStanding(home *State) error {
	m, ok := home.Member(a.cfg.Self.Name)
	switch {
	case home.Retired:
		return retiredError(home.Name)
	case ok && m.PeerAddr != a.cfg.Self.PeerAddr:
		return fmt.Errorf("another process, at %s, took the name %q while this one was silent", m.PeerAddr, m.Name)
	case ok && m.ID != a.id:
		return fmt.Errorf("the region now knows %q by another identity: %w", m.Name, ErrRestart)
	}
	return nil
}

func retiredError(region string) error {
	return fmt.Errorf("region %q is retired; its nodes cannot serve, and a new region needs a new name", region)
}

// Close hands over the lead, if this node has it, and stops.
func (a *Agent) Close() {
	a.mu.Lock()
	leading := a.tenure
	a.mu.Unlock()
	if leading != nil {
		// If that fails there is an election, which is not worth a slow stop.
		leading.raft.LeadershipTransfer()
		a.sleep(tick, leading.over)
	}
	a.stop(net.ErrClosed)
	a.mu.Lock()
	a.leaveRaftGroup()
	a.mu.Unlock()
	a.server.Close()
	a.votes.Close()
	a.tasks.Wait()
	a.client.CloseIdleConnections()
	a.cache.release()
}

// watch returns the newest States, and a channel that is closed when they change.
func (a *Agent) watch() (states, <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.states, a.changed
}

// home returns the State of this node's region, or nil.
func (a *Agent) home() *State {
	all, _ := a.watch()
	return all.named(a.cfg.Region)
}

// adopt keeps those of the given States that are new. The caller holds mu.
func (a *Agent) adopt(list ...*State) {
	before := a.states
	for _, s := range list {
		if err := a.states.merge(s); err != nil {
			a.cfg.Log.Warn("ignored a region's state", "error", err)
		}
	}
	if a.states != before {
		a.announceChange()
		a.joinOrLeaveRaft()
	}
}

// announceChange wakes all that watch. The caller holds mu.
func (a *Agent) announceChange() {
	a.expirePermit()
	close(a.changed)
	a.changed = make(chan struct{})
}

func (a *Agent) publish(s *State) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.adopt(s)
}

// sleep waits for d or for wake, and reports whether the Agent still runs.
func (a *Agent) sleep(d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-time.After(d):
	case <-wake:
	case <-a.ctx.Done():
	}
	return a.ctx.Err() == nil
}

// explain logs what the node is waiting for, unless that is what it said last.
func (a *Agent) explain(format string, args ...any) {
	notice := fmt.Sprintf(format, args...)
	a.mu.Lock()
	defer a.mu.Unlock()
	if notice != a.notice && time.Since(a.started) > foundingGrace {
		a.notice = notice
		a.cfg.Log.Info("waiting", "for", notice)
	}
}
