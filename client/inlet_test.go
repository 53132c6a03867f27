//go:build unix

package client

import (
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
)

// starvedConn has a call and a PING queued at 1 s, and neither a reader nor a writer that runs.
func starvedConn(t *testing.T) (c *conn, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err == nil {
		server, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = socket.Close(), server.Close() })
	s := (&Client{life: t.Context(), opts: Options{Timeout: 4 * time.Second}}).newServer("n0:1")
	c = newConn(s, &s.lanes[mainLane])
	c.inlet.Store(&inlet{Conn: sysio.Wrap(socket), heard: &c.heard})
	c.greeted.Store(true)
	c.send(&call{batch: &batch{deadline: 5 * time.Second}, text: []byte("call")}, time.Second)
	c.ping(time.Second)
	return c, server
}

func (c *conn) silentAfterASecond() bool {
	return c.listen(c.waiting.Load(), c.waiting.Load()+time.Second, time.Second)
}

func TestAServerIsNotSilentBeforeItWasAsked(t *testing.T) {
	c, _ := starvedConn(t)
	if c.silentAfterASecond() {
		t.Error("it was silent with the PING unsent")
	}
	c.nextWrite(nil)
	c.nextWrite(nil)
	c.send(&call{batch: &batch{deadline: never}, text: []byte("later")}, time.Second)
	if !c.silentAfterASecond() {
		t.Error("it was not silent with the PING sent")
	}
}

func TestAnAnswerInTheSocketIsNeitherSilenceNorATimeout(t *testing.T) {
	c, server := starvedConn(t)
	c.nextWrite(nil)
	if _, err := server.Write([]byte("answer")); err != nil {
		t.Fatal(err)
	}
	for !c.hasUnread() {
		runtime.Gosched()
	}
	for _, where := range []string{"in the socket", "in the reader's hands"} {
		if c.silentAfterASecond() || len(c.expired(5900*time.Millisecond)) > 0 {
			t.Errorf("the server was blamed with its answer %s", where)
		}
		if !c.inlet.Load().busy.Load() {
			_, _ = c.inlet.Load().Read(make([]byte, 100))
		}
	}
	if len(c.expired(6*time.Second)) != 1 {
		t.Error("a reader that never runs keeps a call waiting for ever")
	}
}
