package socket

import (
	"net"
	"strings"
	"testing"
)

func TestOnlyBBRWithoutAQueueIsRenewed(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	raw, err := net.Dial("tcp", l.Addr().String()) // nobody reads
	if err != nil {
		t.Fatal(err)
	}
	c := New(raw)
	defer c.Abort()
	name := func() (name string) {
		_ = c.sys.Control(func(fd uintptr) { name = congestionOf(fd) })
		return name
	}
	before := name()
	if want := before == systemCongestion() && strings.HasPrefix(before, "bbr"); c.Renew() != want || name() != before || before == "" {
		t.Errorf("a renewal of %q should report %t, and left %q", before, want, name())
	}
	c.Start(func() {})
	c.Queue(&Buffer{B: make([]byte, 64<<20)})
	for c.Flush(); !c.Progress().Full; {
		if c.Queued() == 0 {
			t.Fatal("the system took everything")
		}
	}
	if c.Renew() {
		t.Error("a connection with a queue was renewed")
	}
}
