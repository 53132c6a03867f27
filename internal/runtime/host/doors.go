package host

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/bulletin"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/runtime/doorway"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// How a node serves doors. Its own machine's has a Unix socket, over which other doors' calls come
// too. Any door may also connect to its peer port.

// doors is guarded by the Host's lock.
type doors struct {
	pipes []*doorPipe
	// named counts the callers that there have been.
	named    int
	attached func()
	// own is nil while the machine has no door. That is at addr, and has been sent lore.
	own   *doorPipe
	board *doorway.Board
	addr  string
	lore  bulletin.Lore
}

type doorPipe struct {
	conn *socket.Conn
	out  doorway.Batch
	ids  map[uint32]topology.NodeID
}

// seekDoorEvery is how often a node looks for a door that is not there.
const seekDoorEvery = 100 * time.Millisecond

// releaseToDoors posts a bulletin, and adds the pipes that have output to flushers. The
// journal must have been written. So whoever hears of a write can already read it at the door.
func (h *Host) releaseToDoors(flushers []link.Flusher) []link.Flusher {
	h.postBulletin()
	for _, p := range h.doors.pipes {
		if p.out.Len() > 0 {
			p.out.QueueOn(p.conn)
			flushers = append(flushers, p.conn)
		}
	}
	return flushers
}

func (h *Host) postBulletin() {
	d := &h.doors
	if d.own == nil || !h.node.MayPublish() {
		return
	}
	if old := d.lore.Map; h.node.Lore(&d.lore) {
		var news doorway.Batch
		if d.lore.Map != old {
			news.PutJSON(doorway.Map, d.lore.Map)
		}
		news.PutJSON(doorway.Lore, &d.lore)
		news.QueueOn(d.own.conn)
		d.own.conn.Flush()
	}
	d.board.Post(func(b *bulletin.Bulletin) {
		b.Edition = d.lore.Edition
		h.node.Publish(b, doorway.Mono(h.born)+h.mono)
	})
}

// ServeDoors works until ctx ends. It calls attached whenever the machine's own door has taken the node.
func (h *Host) ServeDoors(ctx context.Context, attached func()) {
	h.doors.attached = attached
	l := h.cfg.Port.Listen(doorway.Direct)
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	var served sync.WaitGroup
	defer served.Wait()
	served.Go(func() { h.seekDoor(ctx) })
	socket.Accept(l, h.cfg.Log, func(conn net.Conn) {
		served.Go(func() { h.serveDoor(ctx, link.Socket(conn), nil) })
	})
}

// seekDoor keeps the node attached to its machine's door, whenever there is one.
func (h *Host) seekDoor(ctx context.Context) {
	for more := h.cfg.Relay != ""; more; more = ctxtime.Sleep(ctx, seekDoorEvery) {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", doorway.Socket(h.cfg.Relay))
		if err != nil {
			continue // a relay need not be a door
		}
		if board, err := h.offerStores(conn.(*net.UnixConn)); err == nil {
			h.serveDoor(ctx, socket.New(conn), board)
			board.Close()
		} else {
			h.cfg.Log.Debug("cannot attach to the door", "error", err)
			_ = conn.Close()
		}
	}
}

func (h *Host) offerStores(conn *net.UnixConn) (*doorway.Board, error) {
	stores, err := h.StoreFiles()
	if err != nil {
		return nil, err
	}
	board, err := doorway.Offer(conn, h.ID(), stores)
	for _, file := range stores {
		_ = file.Close()
	}
	return board, err
}

// serveDoor serves a pipe until it ends. Only that of the machine's own door has a board.
func (h *Host) serveDoor(ctx context.Context, conn *socket.Conn, board *doorway.Board) {
	defer context.AfterFunc(ctx, conn.Abort)()
	conn.Start(func() {})
	d, p := &h.doors, &doorPipe{conn: conn, ids: map[uint32]topology.NodeID{}}
	h.with(func() {
		d.pipes = append(d.pipes, p)
		h.greet(p)
		if board != nil {
			d.own, d.board, d.lore = p, board, bulletin.Lore{}
		}
	})
	take := func(kind doorway.Kind, channel uint32, body []byte) error {
		return h.takeRecord(p, kind, channel, body)
	}
	err := conn.Serve(func(data []byte) (int, error) {
		h.lock()
		defer (*meshOwner)(h).Unlock()
		if h.stopped {
			return 0, ErrStopped
		}
		return doorway.Split(data, take)
	})
	conn.Abort()
	h.with(func() {
		d.pipes = slices.DeleteFunc(d.pipes, func(other *doorPipe) bool { return other == p })
		for channel := range p.ids {
			h.dropCaller(p, channel)
		}
		if board != nil {
			if d.own, d.board = nil, nil; d.addr != "" {
				go h.cfg.Log.Info("the door has gone", "cause", err)
			}
			h.noteDoor("")
		}
	})
}

func (h *Host) takeRecord(p *doorPipe, kind doorway.Kind, channel uint32, body []byte) error {
	switch kind {
	case doorway.Frames:
		return h.node.ReceiveFromDoor(h.caller(p, channel), body)
	case doorway.Left:
		h.dropCaller(p, channel)
	case doorway.Read:
		h.node.DoorRead(uint64(channel), func(yield func(uint64) bool) {
			for len(body) >= 8 && yield(binary.LittleEndian.Uint64(body)) {
				body = body[8:]
			}
		})
	case doorway.AskForCut:
		h.node.AskForCut(topology.NodeID(channel))
	case doorway.AskTheTime:
		h.node.AskTheTime()
	case doorway.Greeting:
		var theirs doorway.Hello
		if json.Unmarshal(body, &theirs) != nil || p != h.doors.own {
			return doorway.ErrMalformed
		}
		h.noteDoor(theirs.Door)
		go h.doors.attached()
	default:
		return doorway.ErrMalformed
	}
	return nil
}

// noteDoor tells every door where to find the machine's own.
func (h *Host) noteDoor(addr string) {
	h.doors.addr = addr
	for _, p := range h.doors.pipes {
		h.greet(p)
	}
}

func (h *Host) greet(p *doorPipe) {
	var hello doorway.Batch
	hello.PutJSON(doorway.Greeting, doorway.Hello{Cluster: h.Map().Cluster, Node: h.ID(), Door: h.doors.addr})
	hello.QueueOn(p.conn)
	p.conn.Flush()
}

func (h *Host) caller(p *doorPipe, channel uint32) topology.NodeID {
	id, known := p.ids[channel]
	if d := &h.doors; !known {
		d.named++
		id = topology.MakeID(topology.NodeID(channel).Region(), d.named).Door()
		p.ids[channel] = id
		h.node.DoorUp(id, func(frames []byte) { p.out.Put(doorway.Frames, channel, frames) })
	}
	return id
}

func (h *Host) dropCaller(p *doorPipe, channel uint32) {
	if id, known := p.ids[channel]; known {
		delete(p.ids, channel)
		h.node.DoorDown(id)
	}
}
