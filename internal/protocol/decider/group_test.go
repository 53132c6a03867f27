package decider

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// group is three Deciders on the barest of replicas. Their logs travel in pieces of any length, and
// they seldom give way to a rival, so it meets races that whole clusters reach only once in a long while.
type group struct {
	*rand.Rand
	now     stamp.Time
	members [topology.Replicas]*member
	// waiting has, by its request's ID, what takes each call's reply.
	waiting []func(keycmd.Reply)
}

type member struct {
	*Decider
	group *group
	index int
	env   nodeview.View
	skew  stamp.Time

	log       []*mvcc.Entry
	held      wire.Positions // of its own log, what is committed
	collected uint64
	store     map[string]*mvcc.Entry
}

func newGroup(seed uint64) *group {
	g := &group{Rand: rand.New(rand.NewPCG(seed, 0)), now: 1000 * stamp.Second}
	for i := range g.members {
		m := &member{group: g, index: i, skew: stamp.Time(g.IntN(50)) * ms, store: map[string]*mvcc.Entry{}}
		m.env = nodeview.View{Self: topology.MakeID(0, i+1), Map: new(topology.Map), Tuning: nodeview.Tuning{Grace: 60 * stamp.Second}}
		m.Decider = New(Config{Replica: m, Env: &m.env, Commands: new(keycmd.Runner)})
		m.admit(&mvcc.Entry{Key: []byte("timer"), Record: mvcc.Record{Version: stamp.Version{Time: 5}, Expires: 2 * g.now}})
		g.members[i] = m
	}
	return g
}

func (m *member) admit(e *mvcc.Entry) {
	if old := m.store[string(e.Key)]; old == nil || mvcc.Beats(&e.Record, &old.Record) {
		m.store[string(e.Key)] = e
	}
}

func (m *member) take(from *member, through uint64) {
	for held := &m.held[from.index]; *held < through; *held++ {
		m.admit(from.log[*held])
	}
}

// hear takes some of a peer's log, perhaps what that has of the third's, and its report.
func (m *member) hear(peer *member) {
	g, logged := m.group, uint64(len(peer.log))
	third := g.members[topology.Replicas-m.index-peer.index]
	if m.take(peer, logged-min(logged, uint64(g.IntN(2)*g.IntN(5)))); g.IntN(2) == 0 {
		m.take(third, peer.held[third.index])
	}
	m.take(m, peer.held[m.index])
	if m.held[peer.index] == logged && m.held[third.index] >= peer.held[third.index] {
		m.collected = max(m.collected, peer.held[m.index])
	}
}

func (m *member) HiddenBelow() stamp.Time { return 0 }

func (m *member) RestoredAt() stamp.Time { return 0 }

func (m *member) LostIn(stamp.Region) stamp.Time { return 0 }

func (m *member) Highest(key []byte) mvcc.Record { return m.Read(key).Record }

func (m *member) Read(key []byte) *Reading {
	if e := m.store[string(key)]; e != nil {
		return &Reading{Record: e.Record, Found: e.Flags == 0, Past: stamp.Vector{e.From}}
	}
	return &Reading{Record: mvcc.Record{Flags: mvcc.Dead}}
}

func (m *member) Reflects(past *stamp.Vector) bool {
	for _, peer := range m.group.members {
		for j, held := range m.held {
			if held < peer.held[j] && m.group.members[j].log[held].From <= past[0] {
				return false
			}
		}
	}
	return true
}

func (m *member) Log(key []byte, record mvcc.Record, _ stamp.Vector) uint64 {
	m.group.now++
	e := &mvcc.Entry{Record: record, From: m.group.now}
	e.Own(key, record.Value)
	m.log = append(m.log, e)
	return uint64(len(m.log))
}

func (m *member) Reply(_ topology.NodeID, reply *wire.Reply) {
	if reply.Outcome == wire.OK {
		m.group.waiting[reply.ID](reply.Values[0].Bytes)
	}
}

func (m *member) Collected() uint64                    { return m.collected }
func (m *member) Clock() stamp.Time                    { return m.env.Now }
func (*member) Arrived(*stamp.Vector) bool             { return true }
func (*member) HoldsAll(stamp.Region) bool             { return false }
func (*member) CloseLogged()                           {}
func (*member) Secure(wire.Positions, stamp.Time) bool { return true }
func (*member) SettledThrough() stamp.Time             { return 0 }
func (*member) LostAt() stamp.Time                     { return 0 }
func (*member) Full() bool                             { return false }
func (*member) Forgot() bool                           { return false }
func (*member) Mix([]byte)                             {}
func (*member) Evicts() bool                           { return false }
func (m *member) Patience() stamp.Time                 { return stamp.Time(m.group.IntN(4000)) }

func (g *group) request(key string, command []byte, then func(keycmd.Reply)) *wire.Request {
	req := &wire.Request{ID: uint64(len(g.waiting)), Keys: [][]byte{[]byte(key)}}
	req.Write.Record = mvcc.Record{Version: stamp.Version{Time: g.now, Rand: g.Uint64()}, Value: command}
	req.Write.Decision.Until = stamp.Never
	g.waiting = append(g.waiting, then)
	return req
}

// call gives copies of a new call to some members.
func (g *group) call(key string, command []byte, then func(keycmd.Reply)) {
	req := g.request(key, command, then)
	for range 1 + g.IntN(2) {
		g.members[g.IntN(topology.Replicas)].Take(0, req)
	}
}

func (g *group) step() {
	g.now += 200
	order := g.Perm(topology.Replicas)
	m, peer := g.members[order[0]], g.members[order[1]]
	m.env.Now, m.env.Mono = g.now+m.skew, g.now
	switch n := g.IntN(100); {
	case n == 0:
		m.Stop()
	case n < 10: // a copy brings the proposal ahead of the logs
		if e := peer.store[string(ProposalKeys[0])]; e != nil {
			m.admit(e)
		}
	default:
		m.hear(peer)
	}
	m.Tick()
	m.Step()
}

func TestDecisionsOfThreeRivalsHaveOneOrder(t *testing.T) {
	var answered int
	for seed := range uint64(3000) {
		g := newGroup(seed)
		var ledgers oracle.Ledgers
		leastTTL := int64(math.MaxInt64)
		for range 400 {
			switch g.step(); g.IntN(24) {
			case 0, 1:
				number, tag := ledgers.Issue(0, oracle.Lengths{})
				least := ledgers.Told(0)
				g.call("ledger", keycmd.Command("APPEND", tag), func(reply keycmd.Reply) {
					answered++
					if err := ledgers.Appended(number, int(reply.Value().Int), least, new(oracle.Lengths)); err != nil {
						t.Fatalf("seed %d: %v", seed, err)
					}
				})
			case 2:
				most := leastTTL
				g.call("timer", keycmd.Command("PTTL"), func(reply keycmd.Reply) {
					if leastTTL = min(leastTTL, reply.Value().Int); reply.Value().Int > most {
						t.Fatalf("seed %d: a TTL rose from %d to %d ms", seed, most, reply.Value().Int)
					}
				})
			}
		}
	}
	if answered < 30_000 {
		t.Fatalf("only %d calls were answered", answered)
	}
}

func TestDecisionsEndWithAReleaseThatTheirNodeHasNotHeardOf(t *testing.T) {
	g := newGroup(1)
	run := func() {
		for range 3000 {
			g.step()
		}
	}
	moved := topology.Home{Region: 1, Waits: topology.Waits{Since: [stamp.MaxRegions]uint64{1}}}
	g.members[0].env.Scopes = &topology.Scopes{Homes: topology.Homes{Epoch: 1, List: []topology.Home{moved}}}
	if run(); g.members[1].store[string(reservedKey(releaseClass, 0))] == nil {
		t.Fatal("no release was made")
	}
	for range 10 {
		g.call("ledger", keycmd.Command("INCR"), func(keycmd.Reply) { t.Fatal("a key was decided after its release") })
	}
	run()
}
