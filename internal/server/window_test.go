package server

import (
	"bytes"
	"net"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// idleConn has the largest window, and submits nothing.
func (r *rig) idleConn() *conn {
	near, _ := net.Pipe()
	c := newConn(r.Server, near, 0)
	c.host, c.meter, c.window = r.backend(), r.observer.Meter(), maxWindow
	r.t.Cleanup(c.meter.Close)
	return c
}

func TestTheWindowBoundsTheLongRepliesOfWritesWithoutAnID(t *testing.T) {
	r := start(t)
	long := map[string]bool{"SET v": false, "SET v nx get": true, "EVAL return": true}
	for _, spec := range keycmd.Specs() {
		if args := max(spec.Arity, -spec.Arity) - 2; spec.Writes && spec.Name != "set" {
			long[spec.Name+string(bytes.Repeat([]byte(" 1"), args))] = longReplies[spec.Name] != nil
		}
	}
	for command, want := range long {
		c := r.idleConn()
		args := bytes.Fields([]byte("WP.DO k new ID * " + command))
		c.dispatch(args)
		if c.fresh.n == 0 {
			t.Fatalf("%s got %s", command, c.out)
		}
		if bounded := maxWindow/c.fresh.n*keycmd.MaxReplyBytes <= windowBytes; bounded != want {
			t.Errorf("%s takes %d of the window", command, c.fresh.n)
		}
	}
}

func TestFewCallsLineUpBehindAReplyThatLacksRoom(t *testing.T) {
	r := start(t)
	c := r.idleConn()
	c.pending.push(&request{weight: 1, gathering: true})
	if room := c.roomInWindow(); room != maxWindow-1 {
		t.Errorf("with room for replies, %d more calls fit", room)
	}
	r.unread.release(-2 * r.unread.limit)
	if room := c.roomInWindow(); room >= firstWindow {
		t.Errorf("with none, %d more calls fit", room)
	}
}
