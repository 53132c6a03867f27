package client

import (
	"net"
	"testing"
)

// hookedSocket calls a function in place of each write.
type hookedSocket struct {
	net.Conn
	write func([]byte)
}

func (s hookedSocket) Write(p []byte) (int, error) {
	s.write(p)
	return len(p), nil
}

// Replies are matched by their order, so a command that passed another would get its answer.
// The writer can wake at any moment, for a signal or a timer that is left from before.
func TestNoCommandPassesOneThatItsCallerIsWriting(t *testing.T) {
	client := &Client{life: t.Context()}
	client.pace.callers.Store(1)
	s := client.newServer("n0:1")
	c, b := newConn(s, &s.lanes[mainLane]), &batch{}
	var written string
	c.tcp = hookedSocket{write: func(p []byte) {
		for range 2 {
			passing, _ := c.nextWrite(nil)
			written += string(passing)
			c.send(&call{batch: b, text: []byte(", later")}, 1)
		}
		written += string(p)
	}}
	c.sendAll([]call{{batch: b, conn: c, text: []byte("first")}}, 1)
	rest, _ := c.nextWrite(nil)
	if got := written + string(rest); got != "first, later, later" || len(c.wake) != 1 {
		t.Errorf("wrote %q, and woke the writer %d times", got, len(c.wake))
	}
}
