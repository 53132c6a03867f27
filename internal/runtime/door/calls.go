package door

import (
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// calls has those of the Door's own clients.
type calls struct {
	desk host.Desk
	// unsent are the clients whose replies wait for the next flush.
	unsent []*socket.Conn
}

var errNoNodes = fmt.Errorf("%w no node of this machine is serving; use another server", gateway.ErrTryAgain)

var errNoReplicas = errors.New("ERR this is a machine's door, which has no replicas of its own; connect to a node")

// serves reports whether there are nodes, though they may be held up for now.
func (d *Door) serves() bool {
	return d.follower != nil && len(d.sources) > 0 && !d.follower.Outlived()
}

// Submit starts calls in order. None is Ready before the next flush.
func (d *Door) Submit(calls []*host.Call, _ bool) (anyReady bool) {
	for _, c := range calls {
		c.Pack(d.packer, d.Map().Scopes)
	}
	d.lock()
	defer d.unlock()
	d.desk.Take(d.mono, calls)
	return false
}

// runner is the Door as a host.Runner.
type runner Door

func (r *runner) Submit(op *gateway.Op) {
	switch {
	case !(*Door)(r).serves():
		op.Err = errNoNodes
	case op.Plain && op.OwnReplica, op.Kind == gateway.Scan && op.OwnReplica:
		op.Err = errNoReplicas
	default:
		r.follower.Submit(op)
		return
	}
	op.Done(op)
}

func (r *runner) Queueing() stamp.Time {
	if r.follower == nil {
		return 0
	}
	return r.follower.Queueing()
}

func (r *runner) Held() int {
	if r.follower == nil {
		return 0
	}
	return r.follower.Held()
}

// Send flushes a client's connection, at once or with the next flush.
func (d *Door) Send(c *socket.Conn) {
	if d.relay.Round() == 0 || c.Queued() == 0 {
		c.Flush()
		return
	}
	d.mu.Lock()
	d.unsent = append(d.unsent, c)
	d.mu.Unlock()
	signal(d.due)
}

// Lull does nothing, since a door has no upkeep.
func (*Door) Lull() {}

// Admit checks a token, and begins its session if it is new.
func (d *Door) Admit(t *token.Token) error {
	d.lock()
	defer d.mu.Unlock()
	if !d.serves() {
		return errNoNodes
	}
	return d.follower.Admit(t)
}

// Mark returns the mark of the Door's region.
func (d *Door) Mark() (token.Mark, error) {
	d.lock()
	defer d.mu.Unlock()
	if !d.serves() {
		return token.Mark{}, errNoNodes
	}
	return d.follower.Mark()
}
