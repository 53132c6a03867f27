package client_test

import (
	"fmt"
	"net"
	"slices"
	"time"
)

// laggedConn is a fake server's end of a connection. What it writes arrives in
// order, after the server's lag.
type laggedConn struct {
	net.Conn
	region *fakeRegion
	addr   string
	onWay  chan lateReply
}

type lateReply struct {
	due time.Time
	out []byte
}

func (f *fakeRegion) lagged(addr string, far net.Conn) net.Conn {
	c := &laggedConn{Conn: far, region: f, addr: addr, onWay: make(chan lateReply, 1024)}
	go func() {
		for {
			select {
			case reply := <-c.onWay:
				time.Sleep(time.Until(reply.due))
				_, _ = far.Write(reply.out) // the server's next read fails too
			case <-f.ended:
				return
			}
		}
	}()
	return c
}

func (c *laggedConn) Write(out []byte) (int, error) {
	reply := lateReply{out: slices.Clone(out)}
	c.region.with(func() { reply.due = time.Now().Add(c.region.lag[c.addr]) })
	select {
	case c.onWay <- reply:
		return len(out), nil
	case <-c.region.ended:
		return 0, net.ErrClosed
	}
}

func fakeAddr(n int) string { return fmt.Sprintf("n%d:1", n) }

func (f *fakeRegion) lagOne(addr string, lag time.Duration) { f.with(func() { f.lag[addr] = lag }) }

func (f *fakeRegion) lagAll(lag time.Duration) {
	for n := range 6 {
		f.lagOne(fakeAddr(n), lag)
	}
}

// quick is the round trip to a server with no queue.
const quick = 100 * time.Microsecond

// creep raises a lag from quick to slow over a second, so that it is never taken
// for silence.
func creep(setLag func(time.Duration), slow time.Duration) {
	const steps = 100
	for step := range steps {
		time.AfterFunc(time.Duration(step)*time.Second/steps, func() { setLag(quick + (slow-quick)*time.Duration(step+1)/steps) })
	}
}
