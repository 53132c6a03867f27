// Package resptest talks RESP to a server from a test.
package resptest

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// Conn is a connection that fails its test if it breaks.
type Conn struct {
	*rawresp.Conn
	t testing.TB
	// deadline bounds the connection's whole life, and so the repeats of Do.
	deadline time.Time
}

// Dial connects over TCP until the end of the test.
func Dial(t testing.TB, addr string) *Conn {
	t.Helper()
	c, err := net.Dial("tcp", addr)
	testutil.NoError(t, err)
	return Wrap(t, c)
}

// Wrap takes over a connection.
func Wrap(t testing.TB, c net.Conn) *Conn {
	t.Cleanup(func() { c.Close() })
	deadline := time.Now().Add(2 * time.Minute)
	_ = c.SetDeadline(deadline)
	return &Conn{rawresp.Wrap(c), t, deadline}
}

// Send writes bytes as they are.
func (c *Conn) Send(text string) {
	c.t.Helper()
	if _, err := c.Write([]byte(text)); err != nil {
		c.t.Fatal(err)
	}
}

// Reply reads one reply.
func (c *Conn) Reply() resp.Value {
	c.t.Helper()
	v, err := c.Replies.Read()
	testutil.NoError(c.t, err)
	return v
}

// Do sends a command and reads its reply. A busy machine can make a node miss
// its deadline, so it sends the command again while the reply is Retryable.
func (c *Conn) Do(words ...string) resp.Value {
	c.t.Helper()
	for ; ; time.Sleep(10 * time.Millisecond) {
		v, err := c.Conn.Do(time.Until(c.deadline), words...)
		testutil.NoError(c.t, err)
		if !Retryable(v) {
			return v
		}
	}
}

// Retryable reports whether v is TRYAGAIN, or the TIMEOUT of a write without an ID.
func Retryable(v resp.Value) bool {
	return strings.HasPrefix(Text(v), "-TRYAGAIN") || strings.HasPrefix(Text(v), "-TIMEOUT")
}

// Expect does a command, given as words and spaces, and checks how the Text of
// its reply begins.
func (c *Conn) Expect(command, want string) {
	c.t.Helper()
	if got := Text(c.Do(strings.Split(command, " ")...)); !strings.HasPrefix(got, want) {
		c.t.Errorf("%.100q gave %.200q; want %q", command, got, want)
	}
}

// Text writes a reply on one line, as in "*[$a _ :1]".
func Text(v resp.Value) string {
	switch v.Kind {
	case resp.Int:
		return fmt.Sprint(":", v.Int)
	case resp.Array, resp.Map, resp.Set, resp.Push:
		texts := make([]string, len(v.Elems))
		for i, e := range v.Elems {
			texts[i] = Text(e)
		}
		return fmt.Sprintf("%c%v", v.Kind, texts)
	default:
		return string(rune(v.Kind)) + string(v.Text)
	}
}
