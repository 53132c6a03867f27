package server

import (
	"sync"

	"github.com/waypoint-cache/waypoint/internal/runtime/host"
)

// workspace has the buffers that grow with a connection's commands. A connection holds
// them only while it has input in hand, since no budget counts what an idle one keeps.
type workspace struct {
	args  [][]byte
	held  held
	calls []*host.Call
	out   []byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func (c *conn) borrow() *workspace {
	w := workspaces.Get().(*workspace)
	c.swap(w)
	return w
}

func (c *conn) giveBack(w *workspace) {
	c.swap(w)
	workspaces.Put(w)
}

func (c *conn) swap(w *workspace) {
	c.args, w.args = w.args, c.args
	c.held, w.held = w.held, c.held
	c.calls, w.calls = w.calls, c.calls
	c.out, w.out = w.out, c.out
}
