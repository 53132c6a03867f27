package door

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/bulletin"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/runtime/doorway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// links gets the gateway's requests to nodes.
type links struct {
	byNode  map[topology.NodeID]*nodeLink
	directs []*pipe
	// The next flush finds ways for the fresh links, sends for the loaded ones, and has the relay reach the sought doors.
	fresh, loaded []*nodeLink
	sought        []string
}

// nodeLink is the Door's link to one node.
type nodeLink struct {
	want doorway.Hello
	way  way
	// looks has the requests that the node's door may answer, and rest the others. Own has
	// this Door's answers, which the gateway cannot take while it asks.
	looks, rest, own wire.Writer
	isLoaded         bool

	// dialling lasts as long as the connection.
	direct    *pipe
	dialling  bool
	dialledAt stamp.Time
}

// way is a guest and its pipe, a direct pipe, or a neighbour and its number for the node. The zero way is none.
type way struct {
	guest     *guest
	pipe      *pipe
	neighbour *neighbour
	number    uint32
}

func (l *nodeLink) is(h doorway.Hello) bool {
	return h.Node == l.want.Node && h.Cluster == l.want.Cluster
}

func (d *Door) linkTo(id topology.NodeID) *nodeLink {
	l := d.byNode[id]
	if l == nil {
		l = &nodeLink{want: doorway.Hello{Cluster: d.follower.View.Map.Cluster, Node: id}}
		d.byNode[id], d.fresh = l, append(d.fresh, l)
	}
	return l
}

// openRegion asks for links to the region's nodes, so that no call waits for one. It returns those that have none yet.
func (d *Door) openRegion() (absent map[topology.NodeID]bool) {
	absent = map[topology.NodeID]bool{}
	view := &d.follower.View
	if region := view.Map.Regions[view.Self.Region()]; region != nil {
		for i := range region.Nodes {
			if l := d.linkTo(region.Nodes[i].ID); l.way == (way{}) {
				absent[l.want.Node] = true
				d.dial(l)
			}
		}
	}
	return absent
}

// waysTo lists those that lead to a link's node, best first.
func (d *Door) waysTo(l *nodeLink) (ways []way) {
	if g := d.guestOf(l.want.Node); g != nil && l.is(g.hello) {
		ways = append(ways, way{guest: g, pipe: &g.pipe})
	}
	for _, n := range slices.Backward(d.neighbours) {
		if number, has := n.numbers[l.want]; has {
			ways = append(ways, way{neighbour: n, number: number})
		}
	}
	if l.direct != nil {
		ways = append(ways, way{pipe: l.direct})
	}
	return ways
}

// chooseWays is due whenever one has come or gone.
func (d *Door) chooseWays() {
	for _, l := range d.byNode {
		d.chooseWay(l)
	}
}

// chooseWay moves a link to its best way. Only the end of a way sends requests elsewhere, and never a timer.
func (d *Door) chooseWay(l *nodeLink) {
	ways := append(d.waysTo(l), way{})
	if ways[0] == l.way || d.byNode[l.want.Node] != l {
		return
	}
	d.unload(l)
	lost, wasUp := !slices.Contains(ways, l.way), l.way != way{}
	l.way = ways[0]
	l.rest.Begin(d.packer)
	if lost {
		d.follower.LinkDown(l.want.Node)
	}
	if l.way == (way{}) {
		d.dial(l)
	} else if lost || !wasUp {
		d.follower.LinkUp(l.want.Node)
	}
}

// unload hands a link's requests to its way.
func (d *Door) unload(l *nodeLink) {
	if l.looks.Len()+l.rest.Len() == 0 {
		return
	}
	channel := inRegion(l.way.number, d.follower.View.Self.Region())
	if p := l.way.pipe; p != nil {
		p.out.Put(doorway.Frames, channel, l.rest.Take())
		p.asked(d.mono)
		d.seekDoorOf(l)
		return
	}
	n := l.way.neighbour
	if n.asked(d.mono); l.rest.Len() > 0 {
		n.out.Put(doorway.Frames, channel, l.rest.Take())
	}
	if l.looks.Len() > 0 {
		n.out.Put(doorway.Looks, channel, l.looks.Take())
	}
}

// unloadAll gives the gateway the Door's own answers, until those lead to no more, and unloads every link.
func (d *Door) unloadAll() {
	for len(d.fresh)+len(d.loaded) > 0 {
		if last := len(d.fresh) - 1; last >= 0 {
			l := d.fresh[last]
			d.fresh = d.fresh[:last]
			d.chooseWay(l)
		} else {
			l := d.loaded[len(d.loaded)-1]
			d.loaded, l.isLoaded = d.loaded[:len(d.loaded)-1], false
			if d.unload(l); l.own.Len() > 0 {
				_ = d.receive(l.want.Node, l.own.Take()) // it has just written them
			}
		}
		d.follower.Proceed()
	}
}

// receive takes frames from a node, or from a door in its name.
func (d *Door) receive(from topology.NodeID, frames []byte) error {
	if d.byNode[from] == nil { // they are for a follower that has been forgotten
		return nil
	}
	f := d.follower
	f.Heard(from)
	for len(frames) > 0 {
		_, m, rest, err := d.reader.Next(frames)
		if err != nil {
			return err
		}
		frames = rest
		switch m := m.(type) { // any news comes in bulletins
		case *wire.Reply:
			f.Reply(from, m)
		case *wire.Ping:
			if m.Sent != 0 && from.Region() != f.View.Self.Region() {
				f.Ponged(from, m)
			}
		}
	}
	return nil
}

// network is the Door as the carrier of its gateway's messages.
type network Door

func (n *network) Open(to topology.NodeID) { n.load(to) }

// load returns a link that the next flush will unload, or nil if it has no way.
func (n *network) load(to topology.NodeID) *nodeLink {
	d := (*Door)(n)
	l := d.linkTo(to)
	if l.way == (way{}) {
		d.dial(l)
		return nil
	}
	if !l.isLoaded {
		l.isLoaded, d.loaded = true, append(d.loaded, l)
	}
	return l
}

func (n *network) Ask(to topology.NodeID, shard keyspace.Shard, req *wire.Request) {
	d, l := (*Door)(n), n.load(to)
	switch {
	case l == nil:
	case to.Region() != d.follower.View.Self.Region() || !bulletin.MayLook(req) || l.way.guest == nil && l.way.neighbour == nil:
		l.rest.Put(shard, req)
	case l.way.neighbour != nil:
		l.looks.Put(shard, req)
	default:
		if reply := d.look(l.way.guest, shard, req); reply != nil {
			l.own.Put(0, reply)
		} else {
			d.passed++
			l.rest.Put(shard, req)
		}
	}
}

func (n *network) Ping(to topology.NodeID) {
	n.follower.Pinged(to)
	if l := n.load(to); l != nil {
		l.rest.Put(0, &wire.Ping{Sent: uint64(n.mono)})
	}
}

func (n *network) AskForCut(to topology.NodeID) { n.askSponsor(doorway.AskForCut, uint32(to)) }

func (n *network) AskTheTime(stamp.Time) { n.askSponsor(doorway.AskTheTime, 0) }

func (n *network) askSponsor(kind doorway.Kind, channel uint32) {
	if g := (*Door)(n).guestOf(n.follower.Sponsor()); g != nil {
		g.out.Put(kind, channel, nil)
	}
}
