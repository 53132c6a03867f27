package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// A usual write is safe once all three replicas have it, and its coordinator has it first. So each peer
// that stores it vouches for it straight to its entry node, which answers on the word of both.
// That takes three messages in a row, where the coordinator's own Ack takes four.
//
// That Ack still follows. So a peer may always keep quiet, and does unless the case is plain:
//   - It has stored the entry at its own From. So has the other, and no watermark has passed that without it.
//   - It is current, and has barred no ID. Of any two replicas that have, one is a peer; see bar.go.
//   - Its node does not promise disks, and nor does the coordinator's.
//
// The coordinator may not know yet that the write is committed. A reader at a peer can already see it in
// that state, so a survivor keeps its unconfirmed entries, and a fresh report tells of it. Any disk keeps
// them in a refounding that lacks a peer's.
// See journal/decisions/speed/peers-vouch-for-a-write.md.

// vouchTrip is the least trip to a peer at which vouches save more than they cost. Over a quicker
// network each takes a wake-up of its own, which is as long as the half trip that they save.
const vouchTrip = 400

func (s *acks) wantsVouches(entry topology.NodeID) bool {
	return entry != s.env.Self && !s.env.Syncs.Always && s.laggard.first >= vouchTrip
}

// listAwaited appends the usual writes that wait for the entries of a run of the own log.
func (s *acks) listAwaited(list []wire.Awaited, run *wire.Run) []wire.Awaited {
	if len(run.Entries) == 0 {
		return list
	}
	for i := len(s.writers) - 1; i >= 0 && s.writers[i].seq > run.Prev; i-- {
		if w := &s.writers[i]; w.takesVouches && w.seq <= run.Last {
			list = append(list, wire.Awaited{Place: int(w.seq - run.Prev - 1), Node: w.node, ID: w.id})
		}
	}
	return list
}

// vouch takes a Sync whose run has been received. Its sender's log had ended at before.
func (s *group) vouch(m *wire.Sync, before uint64) {
	if !s.current || s.env.Syncs.Always || s.barInForce() != 0 {
		return
	}
	stored := s.local().logs[m.Replica].firm
	for _, a := range m.Awaited {
		if e := m.Run.Entries[a.Place]; before < e.Seq() && e.Seq() <= stored && e.Safe() == 0 && e.From() > s.closed {
			s.env.vouch = wire.Vouch{ID: a.ID, Safe: e.From(), Replica: uint8(m.Replica), Peer: uint8(s.id.Replica)}
			s.env.Out.Vouch(a.Node, &s.env.vouch)
		}
	}
}
