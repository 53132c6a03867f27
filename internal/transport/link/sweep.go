package link

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// sweeps is time, counted in sweeps.
type sweeps int64

func (s sweeps) span() time.Duration { return time.Duration(s) * sweepEvery }

var errSilent = errors.New("the peer is silent")

func (m *Mesh) sweeps() sweeps { return sweeps(m.now.Load()) }

func (c *connection) sent(now sweeps, needsAnswer bool) {
	c.lastSent = now
	c.owed.Store(0)
	if needsAnswer {
		c.asked.CompareAndSwap(0, int64(now))
	}
}

// overdue returns how long the peer has left us without an answer.
func (c *connection) overdue(now sweeps) sweeps {
	if asked := c.asked.Load(); asked != 0 {
		return now - sweeps(asked)
	}
	return 0
}

// timeAnswer learns how late the peer's answers come.
func (c *connection) timeAnswer(now sweeps) {
	if c.longestWait.Load() == 0 { // a swap would wait for every fetch under way
		return
	}
	if took := sweeps(c.longestWait.Swap(0)); c.answered {
		c.peer.patience.Answered(took.span(), suspectAfter.span(), now.span())
	}
}

// grace is how much longer than usual the peer is waited for.
func (p *peer) grace(now sweeps) sweeps {
	return max(sweeps(p.patience.Wait(now.span())/sweepEvery)-suspectAfter, 0)
}

func (m *Mesh) sweep() {
	var signalled []*connection
	m.owner.Lock()
	now := sweeps(m.now.Add(1))
	for i, p := range m.listed {
		m.fetchAhead(i)
		if c := p.conn; c != nil {
			c.timeAnswer(now)
			switch {
			case c.overflow != nil:
				m.drop(p, c.overflow)
			case c.overdue(now) >= dropAfter && c.overdue(now) >= dropAfter+p.grace(now):
				m.drop(p, errSilent)
			case c.keepAlive(now):
				signalled = append(signalled, c)
			}
		}
		if p.conn != nil && !m.suspects(p, now) {
			p.endDials()
		} else if p.needed(now) && now >= p.nextDial && now >= p.connectedUntil {
			m.dial(p)
		}
	}
	m.owner.Unlock()
	for _, c := range signalled {
		c.Flush()
	}
}

// fetchAhead fetches the peers after the i-th, and their connections. They are cold at each sweep.
func (m *Mesh) fetchAhead(i int) {
	const ahead = 4
	if i+2*ahead < len(m.listed) {
		p := m.listed[i+2*ahead]
		prefetch.Head(p, &p.nextDial)
	}
	if i+ahead < len(m.listed) && m.listed[i+ahead].conn != nil {
		prefetch.Value(m.listed[i+ahead].conn)
	}
}

// suspects reports whether a link's connection should be raced by a new one. If the peer's
// system still takes what is sent, the peer is only paused or busy, and a handshake with
// each of its callers would swamp it. A proxy looks the same, so replicas do not go by that.
func (m *Mesh) suspects(p *peer, now sweeps) bool {
	waited := p.conn.overdue(now)
	return waited >= suspectAfter && waited >= suspectAfter+p.grace(now) && (!p.conn.Acknowledged(quietAfter.span()) || m.sharesGroup(p.id))
}

func (m *Mesh) sharesGroup(id topology.NodeID) bool {
	for shard := range keyspace.Shard(m.cluster.Shards) {
		group := m.cluster.Group(m.id.Region(), shard)
		if _, _, ours := group.Find(m.id); ours {
			if _, _, theirs := group.Find(id); theirs {
				return true
			}
		}
	}
	return false
}

// up reports whether the link is connected and the peer answers.
func (p *peer) up(now sweeps) bool {
	return p.conn != nil && p.conn.answered && p.conn.overdue(now) < suspectAfter
}

// needed reports whether the link is worth another handshake.
func (p *peer) needed(now sweeps) bool {
	if p.conn == nil {
		return now < p.wantedUntil
	}
	return now-p.conn.lastUsed < dropAfter
}

// keepAlive queues a ping or a pong if one is due.
func (c *connection) keepAlive(now sweeps) bool {
	var signal uint32
	switch owed := sweeps(c.owed.Load()); {
	case owed != 0 && now-owed >= answerWithin:
		signal = pong
	case now-c.lastSent >= pingEvery:
		signal = ping
	default:
		return false
	}
	c.sent(now, signal == ping)
	b := socket.NewBuffer()
	b.B = binary.LittleEndian.AppendUint32(b.B, signal)
	c.Queue(b)
	return true
}
