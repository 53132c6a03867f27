package door

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/runtime/doorway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// pipe is a connection to a node: a guest's Unix socket, or a direct one to its peer port. A door
// learns from the latter where that node's own door is, and uses it while there is none.
type pipe struct {
	conn  *socket.Conn
	out   doorway.Batch
	hello doorway.Hello
	watch
}

// watch finds a connection that has gone mute. TCP takes minutes to, and is slow to use it again after a partition.
type watch struct {
	// askedAt, unless zero, is when something was first asked after the last that came.
	askedAt stamp.Time
}

func (w *watch) asked(mono stamp.Time)     { w.askedAt = cmp.Or(w.askedAt, mono) }
func (w *watch) heard()                    { w.askedAt = 0 }
func (w *watch) mute(mono stamp.Time) bool { return w.askedAt != 0 && mono-w.askedAt > muteAfter }

// serve passes a pipe's records to take, under the lock, until either fails.
func (d *Door) serve(p *pipe, take func(kind doorway.Kind, channel uint32, body []byte) error) error {
	defer p.conn.Abort()
	defer context.AfterFunc(d.life, p.conn.Abort)()
	p.conn.Start(func() {})
	return p.conn.Serve(func(data []byte) (int, error) {
		d.lock()
		defer d.unlock()
		p.heard()
		return doorway.Split(data, take)
	})
}

// dial begins to connect to a link's node, unless that was tried lately.
func (d *Door) dial(l *nodeLink) {
	if l.dialling || d.mono-l.dialledAt < redialAfter {
		return
	}
	member, known := d.follower.View.Map.Node(l.want.Node)
	if l.dialledAt, l.dialling = d.mono, known; known {
		go d.connect(l, member.PeerAddr)
	}
}

func (d *Door) connect(l *nodeLink, addr string) {
	ctx, cancel := context.WithTimeout(d.life, dialWithin)
	conn, err := d.cfg.Port.DialSocket(ctx, addr, doorway.Direct)
	cancel()
	p := &pipe{conn: conn}
	if err == nil {
		err = d.serve(p, func(kind doorway.Kind, _ uint32, body []byte) error { return d.fromDirect(l, p, kind, body) })
	}
	d.cfg.Log.Debug("no connection to a node", "addr", addr, "cause", err)
	d.lock()
	defer d.unlock()
	l.dialling, l.dialledAt, l.direct, d.directs = false, d.mono, nil, without(d.directs, p)
	d.chooseWay(l)
}

var errOtherNode = errors.New("another node is at that address")

func (d *Door) fromDirect(l *nodeLink, p *pipe, kind doorway.Kind, body []byte) error {
	if kind == doorway.Frames {
		return d.receive(l.want.Node, body)
	}
	if p.hello = (doorway.Hello{}); kind != doorway.Greeting || json.Unmarshal(body, &p.hello) != nil {
		return doorway.ErrMalformed
	}
	if !l.is(p.hello) || d.byNode[l.want.Node] != l {
		return errOtherNode
	}
	if l.direct == nil {
		l.direct, d.directs = p, append(d.directs, p)
	}
	d.chooseWay(l)
	d.seekDoorOf(l)
	return nil
}

// seekDoorOf has the relay connect to the door of a node that is reached directly, if it has one.
func (d *Door) seekDoorOf(l *nodeLink) {
	if p := l.direct; p != nil && l.way.pipe == p && p.hello.Door != "" && !slices.Contains(d.sought, p.hello.Door) {
		d.sought = append(d.sought, p.hello.Door)
	}
}
