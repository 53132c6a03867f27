package door

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/bulletin"
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/runtime/doorway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// guests are the nodes that are attached.
type guests struct {
	all     []*guest
	sources []*bulletin.Source
	// holders has the guest with a replica of each shard, or nil.
	holders []*guest
	// answered counts the requests that their stores have sufficed for, and passed those that they have not.
	answered, passed uint64
}

type guest struct {
	pipe
	number uint32
	shared *doorway.Shared
	source bulletin.Source
	// The source has one of the bulletins, and the next is read into the other.
	bulletins [2]bulletin.Bulletin
	spare     int
	// lore is nil until the first has come. Cluster is the map for the next, and mapText its JSON.
	lore    *bulletin.Lore
	cluster *topology.Map
	mapText []byte

	// read counts the keys that were read since reportedAt, and hashes lists them if the node evicts.
	read       uint32
	hashes     []byte
	reportedAt stamp.Time
}

// host serves one node until it goes.
func (d *Door) host(conn *net.UnixConn) {
	defer conn.Close()
	defer context.AfterFunc(d.life, func() { _ = conn.Close() })()
	shared, err := doorway.Accept(conn)
	if err != nil {
		d.cfg.Log.Warn("the door cannot read a node's stores", "error", err)
		_, _ = io.Copy(io.Discard, conn) // or it would offer them again and again
		return
	}
	defer shared.Close()
	g := &guest{pipe: pipe{conn: socket.New(conn)}, shared: shared, source: bulletin.Source{ID: shared.Node}}
	for _, arena := range shared.Arenas {
		g.source.Stores = append(g.source.Stores, mvcc.NewReader(arena))
	}
	err = d.serve(&g.pipe, func(kind doorway.Kind, channel uint32, body []byte) error { return d.fromGuest(g, kind, channel, body) })
	if d.life.Err() == nil {
		d.cfg.Log.Info("node left the door", "id", shared.Node, "cause", err)
	}
	d.lock()
	defer d.unlock()
	d.guests.all, d.sources = without(d.guests.all, g), without(d.sources, &g.source)
	d.guestsChanged()
}

func (d *Door) fromGuest(g *guest, kind doorway.Kind, channel uint32, body []byte) error {
	switch kind {
	case doorway.Frames:
		if channel == uint32(g.hello.Node.Region()) {
			return d.receive(g.hello.Node, body)
		}
		if i := slices.IndexFunc(d.neighbours, func(n *neighbour) bool { return n.number == channel/stamp.MaxRegions }); i >= 0 {
			d.neighbours[i].out.Put(doorway.Answers, g.number, body)
		}
		return nil
	case doorway.Greeting:
		err := json.Unmarshal(body, &g.hello)
		if err == nil && g.number == 0 {
			d.admit(g)
		}
		return err
	case doorway.Map:
		return d.takeMap(g, body)
	case doorway.Lore:
		lore := &bulletin.Lore{Map: g.cluster}
		if err := json.Unmarshal(body, lore); err != nil || g.cluster == nil {
			return doorway.ErrMalformed
		}
		g.lore = lore
		g.shared.Board.Unread()
		return nil
	default:
		return doorway.ErrMalformed
	}
}

func (d *Door) admit(g *guest) {
	d.numbered++
	g.number = d.numbered
	d.guests.all, d.sources = append(d.guests.all, g), append(d.sources, &g.source)
	g.out.PutJSON(doorway.Greeting, doorway.Hello{Door: d.cfg.Addr})
	d.guestsChanged()
}

// takeMap shares one map among the guests that have the same, so that a change of sponsor costs nothing.
func (d *Door) takeMap(g *guest, text []byte) error {
	for _, other := range d.guests.all {
		if bytes.Equal(other.mapText, text) {
			g.cluster, g.mapText = other.cluster, other.mapText
			return nil
		}
	}
	g.cluster, g.mapText = new(topology.Map), bytes.Clone(text)
	return json.Unmarshal(text, g.cluster)
}

func (d *Door) guestsChanged() {
	for _, n := range d.neighbours {
		d.listGuests(n)
	}
	if d.follower != nil {
		d.follower.Reroute()
		d.placeGuests()
		d.chooseWays()
	}
}

func (d *Door) guestOf(id topology.NodeID) *guest {
	for _, g := range slices.Backward(d.guests.all) {
		if g.hello.Node == id {
			return g
		}
	}
	return nil
}

func (d *Door) placeGuests() {
	m, home := d.follower.View.Map, d.follower.View.Self.Region()
	held := make([]bool, m.Shards)
	d.holders = make([]*guest, m.Shards)
	for shard := range held {
		for _, replica := range m.Group(home, keyspace.Shard(shard)) {
			if g := d.guestOf(replica.Holder.Node); g != nil {
				d.holders[shard], held[shard] = g, true
			}
		}
	}
	d.held.Store(&held)
}

// readBoard takes the node's latest bulletin, once the lore that goes with it has come.
func (g *guest) readBoard() {
	if b := &g.bulletins[g.spare]; g.lore != nil && g.shared.Board.Read(b) && b.Edition == g.lore.Edition {
		g.source.Take(b, g.lore)
		g.spare = 1 - g.spare
	}
}

// look answers a request from a guest's store, or returns nil.
func (d *Door) look(g *guest, shard keyspace.Shard, req *wire.Request) *wire.Reply {
	reply := g.source.Look(d.mono, shard, req, d.packer)
	if reply == nil {
		return nil
	}
	d.answered++
	g.read += uint32(len(req.Keys))
	for i := 0; g.source.Evicts() && i < len(req.Keys); i++ {
		g.hashes = binary.LittleEndian.AppendUint64(g.hashes, readrule.Hash(req, req.Keys[i]))
	}
	return reply
}

// report tells the node what has been read of its stores.
func (g *guest) report(mono stamp.Time) {
	if g.read > 0 && mono-g.reportedAt >= reportEvery {
		g.out.Put(doorway.Read, g.read, g.hashes)
		g.read, g.hashes, g.reportedAt = 0, g.hashes[:0], mono
	}
}
