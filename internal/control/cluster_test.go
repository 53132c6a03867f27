package control_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const (
	deadAfter = 10 * time.Second
	shards    = 24
	// copyTime is how long the stand-in data path needs to take a replica.
	copyTime = 300 * time.Millisecond
)

// cluster runs agents in one process, over a stand-in for the data path.
type cluster struct {
	*testing.T
	ctx   context.Context
	net   *network
	dir   string
	seeds []string
	nodes map[string]*member

	mu sync.Mutex
	// published holds every version of a region that reached any data path.
	published map[string]*topology.Region
	// tables has the newest on each side of the network, where links would spread it.
	tables map[int]*topology.Scopes
}

type member struct {
	*cluster
	cfg   control.Config
	crash context.CancelFunc
	ended chan struct{}

	// The rest is guarded by cluster.mu.
	agent *control.Agent
	id    topology.NodeID
	view  *topology.Map
	// table is the newest that it has heard of.
	table  *topology.Scopes
	claims map[[2]int]time.Time // when each shard and grant was first seen
	// empty makes claims of the first Grant wait for ever, as wiped groups do.
	empty bool
	// starved has a bit for each region whose writes its replicas lack, though the cut has passed them.
	starved uint8
	// unheard is that of each of its replicas.
	unheard uint8
	// halted and haltedAt are what it reports as such.
	halted   []keyspace.Shard
	haltedAt stamp.Time
	// It has stalled and worked so long by spentAt, and does for these shares of the time since.
	stalled, worked time.Duration
	stalls, works   float64
	spentAt         time.Time

	starts int
	err    error
}

func simulate(t *testing.T, story func(c *cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		c := &cluster{
			T: t, ctx: ctx, dir: t.TempDir(), nodes: map[string]*member{}, published: map[string]*topology.Region{}, tables: map[int]*topology.Scopes{},
			net: &network{listeners: map[string]*listener{}, sides: map[string]int{}},
		}
		defer func() {
			for _, m := range c.nodes {
				m.kill()
			}
			time.Sleep(time.Minute) // for timers that outlive their connections
		}()
		story(c)
	})
}

// Context ends procedures that would wait for ever.
func (c *cluster) Context() context.Context { return c.ctx }

// define adds nodes from..to of a region, without starting them.
func (c *cluster) define(region string, from, to, zones int) (list []*member) {
	for i := from; i <= to; i++ {
		name := fmt.Sprintf("%s%02d", region, i)
		if len(c.nodes) < 2 {
			c.seeds = append(c.seeds, name+":1")
		}
		m := &member{cluster: c, cfg: control.Config{
			Self:   topology.Node{Name: name, Zone: fmt.Sprint((i - 1) % zones), PeerAddr: name + ":1"},
			Region: region, Dir: filepath.Join(c.dir, name), Shards: shards, DeadAfter: deadAfter,
			Log: slog.New(slog.NewTextHandler(c.Output(), nil)).With("node", name),
		}}
		c.nodes[name], list = m, append(list, m)
	}
	return list
}

// launch starts regions of so many nodes in three zones, and waits for them.
func (c *cluster) launch(nodes int, regions ...string) (list []*member) {
	for _, region := range regions {
		list = append(list, c.define(region, 1, nodes, 3)...)
	}
	start(list...)
	for i := range regions {
		list[i*nodes].permit()
	}
	c.settle(10 * time.Second)
	return list
}

// permit lets a node that has been started found its region.
func (m *member) permit() {
	m.eventually(time.Second, func() error { return m.admin().Permit(m.Context()) })
}

func start(list ...*member) {
	for _, m := range list {
		var ctx context.Context
		ctx, m.crash = context.WithCancel(context.Background())
		m.ended = make(chan struct{})
		cfg := m.cfg
		cfg.Seeds, cfg.Lookup = m.seeds, m.lookup
		go func() {
			defer close(m.ended)
			for errors.Is(m.run(ctx, cfg), control.ErrRestart) {
			}
		}()
	}
}

// lookup takes "everyone" for a DNS name of all nodes.
func (c *cluster) lookup(_ context.Context, host string) ([]string, error) {
	if host == "everyone" {
		return slices.Collect(maps.Keys(c.nodes)), nil
	}
	return []string{host}, nil
}

func (m *member) run(ctx context.Context, cfg control.Config) error {
	cfg.Network = port{m.net, ctx, cfg.Self.PeerAddr}
	agent, err := control.Start(cfg)
	if err != nil {
		m.Error(err)
		return err
	}
	defer agent.Close()
	m.locked(func() { m.agent, m.claims, m.err, m.starts = agent, map[[2]int]time.Time{}, nil, m.starts+1 })
	id, first, err := agent.Join(ctx)
	if err == nil {
		m.locked(func() { m.id = id })
		m.SetMap(first)
		err = agent.Run(ctx, m)
	}
	m.locked(func() { m.agent, m.view, m.err = nil, nil, err })
	return err
}

func (c *cluster) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (m *member) snapshot() (now member) {
	m.locked(func() { now = *m })
	return now
}

func (m *member) kill() {
	if m.crash != nil {
		m.crash()
		<-m.ended
	}
}

func (m *member) wipe() {
	m.kill()
	if err := os.RemoveAll(m.cfg.Dir); err != nil {
		m.Fatal(err)
	}
}

func (m *member) SetMap(view *topology.Map) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, r := range view.Regions {
		if r == nil {
			continue
		}
		key := fmt.Sprint(i, "/", r.Version)
		r := new(*r)
		r.Founding = false // only a node with the operator's permission is told so
		if was := m.published[key]; was != nil && !reflect.DeepEqual(was, r) {
			m.Errorf("region %s has two different values", key)
		}
		m.published[key] = r
	}
	m.view = view
	if view.Scopes.Newer(m.table) {
		m.table = view.Scopes
	}
	for shard, g := range view.Regions[m.id.Region()].Groups {
		if _, claim, ok := g.Find(m.id); ok && m.claims[[2]int{shard, int(claim.Grant)}].IsZero() {
			m.claims[[2]int{shard, int(claim.Grant)}] = time.Now()
		}
	}
}

func (m *member) Status() node.Status {
	m.mu.Lock()
	defer m.mu.Unlock()
	status := node.Status{Ready: m.view != nil, Now: stamp.Of(time.Now())}
	stalled, worked := m.spent()
	if status.Stalled, status.Worked = stamp.Span(stalled), stamp.Span(worked); m.view == nil {
		return status
	}
	var holds stamp.Vector
	var unaccepted uint8
	for r := range status.Cut {
		status.Cut[r] = stamp.Never
		if m.starved&(1<<r) == 0 {
			holds[r] = stamp.Never
		} else if region := m.view.Regions[r]; region != nil && region.Retired && !region.LossAccepted {
			unaccepted |= 1 << r
		}
	}
	if side := m.net.side(m.cfg.Self.PeerAddr); m.table.Newer(m.tables[side]) {
		m.tables[side] = m.table
	} else {
		m.table = m.tables[side]
	}
	status.Scopes = node.ScopesStatus{Table: m.table, Version: m.table.Current().Version, Durable: true, Vacancy: replica.Vacant, Halted: m.halted, HaltedAt: m.haltedAt}
	for shard, g := range m.view.Regions[m.id.Region()].Groups {
		if _, claim, ok := g.Find(m.id); ok {
			serving := time.Since(m.claims[[2]int{shard, int(claim.Grant)}]) >= copyTime && (!m.empty || claim.Grant > 1)
			status.Ready = status.Ready && serving
			status.Replicas = append(status.Replicas, node.ReplicaStatus{Shard: keyspace.Shard(shard), Grant: claim.Grant, Serving: serving, Holds: holds, Unheard: m.unheard, UnacceptedLosses: unaccepted})
		}
	}
	return status
}

func (m *member) do(ctx context.Context, c control.Command) (control.Outcome, error) {
	if agent := m.snapshot().agent; agent != nil {
		return agent.Do(ctx, c)
	}
	return control.Outcome{}, errors.New("connection refused")
}

func (m *member) admin() *admin.Admin { return &admin.Admin{Do: m.do, Out: m.Output()} }

// state returns a node's own region as it knows it.
func (m *member) state() *control.State {
	out, _ := m.do(m.Context(), control.Command{Do: control.DoList})
	for _, s := range out.Regions {
		if s.Name == m.cfg.Region {
			return s
		}
	}
	return nil
}

func (m *member) replicas() int { return m.state().Replicas(m.snapshot().id) }

func (m *member) leader() (leader *member) {
	m.eventually(10*time.Second, func() error {
		out, _ := m.do(m.Context(), control.Command{Do: control.DoSurvey, Region: m.cfg.Region})
		for name, r := range out.Present {
			if r.Leading {
				leader = m.nodes[name]
				return nil
			}
		}
		return errors.New("there is no leader")
	})
	return leader
}

func (m *member) voters() (list []*member) {
	for _, name := range m.state().VoterNames() {
		list = append(list, m.nodes[name])
	}
	return list
}

// other returns a running node that is not in the list.
func (c *cluster) other(list ...*member) *member {
	for _, m := range c.nodes {
		if !slices.Contains(list, m) && m.cfg.Region == list[0].cfg.Region && m.running() {
			return m
		}
	}
	c.Fatal("no other node runs")
	return nil
}

func (m *member) running() bool {
	select {
	case <-m.ended:
		return false
	default:
		return m.ended != nil
	}
}

func (c *cluster) eventually(limit time.Duration, check func() error) {
	c.Helper()
	for begun := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Since(begun) > limit {
			c.Fatalf("after %v: %v", limit, err)
		}
	}
}

// settle waits until all running nodes are ready and have one map, in which no
// replica is to move, and only they hold replicas and votes.
func (c *cluster) settle(limit time.Duration) {
	c.Helper()
	c.eventually(limit, func() error {
		var common *topology.Map
		for name, m := range c.nodes {
			if !m.running() {
				continue
			}
			view, s := m.snapshot().view, m.state()
			if view == nil || !m.Status().Ready || common != nil && !reflect.DeepEqual(common, view) {
				return fmt.Errorf("%s is not ready, or has another map", name)
			}
			common = view
			if s.Founding || s.Target.Remaining(s.Groups) > 0 || len(s.Voters) != 3 {
				return fmt.Errorf("%s: founding %v, %d replicas to move, voters %v", s.Name, s.Founding, s.Target.Remaining(s.Groups), s.Voters)
			}
			if n, _ := s.Member(name); n.Name != s.Nodes[slices.IndexFunc(s.Nodes, func(n topology.Node) bool { return c.nodes[n.Name].running() })].Name {
				continue
			}
			out, _ := m.do(c.Context(), control.Command{Do: control.DoSurvey, Region: s.Name})
			for _, n := range s.Nodes {
				if out.Present[n.Name] == nil && s.Replicas(n.ID) > 0 {
					return fmt.Errorf("%s is down and has seats", n.Name)
				}
			}
			for _, v := range s.Voters {
				if r := out.Present[v.Name]; r == nil || r.Voter != v.ID || !r.CaughtUp {
					return fmt.Errorf("%s does not vote", v.Name)
				}
			}
		}
		return nil
	})
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) expect(what string, got, want any) {
	c.Helper()
	if !reflect.DeepEqual(got, want) {
		c.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// cut puts nodes on a side of the network. Side zero is that of all the rest.
func (c *cluster) cut(side int, list ...*member) {
	for _, m := range list {
		c.net.part(side, m.cfg.Self.PeerAddr)
	}
}

// procedure is an operator's command that runs beside the story.
type procedure struct {
	*cluster
	interrupt context.CancelFunc
	done      chan error
}

func (c *cluster) begin(run func(context.Context) error) procedure {
	ctx, interrupt := context.WithCancel(c.Context())
	p := procedure{c, interrupt, make(chan error, 1)}
	go func() { p.done <- run(ctx) }()
	return p
}

// waits checks that the procedure goes on for a good while.
func (p procedure) waits() {
	p.Helper()
	select {
	case err := <-p.done:
		p.Fatalf("the command did not wait, and returned %v", err)
	case <-time.After(2 * deadAfter):
	}
}

func (p procedure) result() error { return <-p.done }

func (c *cluster) refused(err error, want string) {
	c.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		c.Fatalf("got %v, want an error with %q", err, want)
	}
}
