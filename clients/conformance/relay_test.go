//go:build node

package conformance

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// relay stands between a client and a real server, and lets a story meddle. It hides
// the real map, so that the client uses no other server.
type relay struct {
	server string
	// meddle returns the reply to a command, or nil to drop the connection. Calling
	// pass sends the command to the server. It is called for one command at a time.
	meddle func(words []string, pass func() []byte) []byte
	mu     sync.Mutex
	// admit, if set, comes first. It may hold up its own connection alone, and false drops that.
	admit func(words []string) bool
	// host is where it listens, if not on 127.0.0.1, and region is the servers that its map names.
	host   string
	region []string
	// A steady relay first sends each command, again for as long as the server gives TRYAGAIN. Its
	// meddle only sees the reply, so that no connection waits for another's trip to the server.
	steady bool
	// hidden counts the refusals that it has kept from its client in that way.
	hidden *atomic.Int64
	// carried, if set, counts how often each connection has carried each command.
	carried map[carriage]int
}

type carriage struct {
	conn    net.Conn
	command string
}

// relayTo returns the addresses of a client that reaches server only through meddle.
func (s *stage) relayTo(server string, meddle func(words []string, pass func() []byte) []byte) []string {
	return s.listen(&relay{server: server, meddle: meddle})
}

// relayWith is relayTo for a story that only holds commands up.
func (s *stage) relayWith(server string, admit func(words []string) bool) []string {
	return s.listen(&relay{server: server, admit: admit, meddle: passOn})
}

// withoutDeadline leaves out all in which the copies of one write may differ.
func withoutDeadline(words []string) []string {
	words = slices.Clone(words)
	if at := slices.Index(words, "ID") + 1; at > 0 && strings.Count(words[at], "-") == 2 && !strings.Contains(words[at], "+") {
		words[at] = words[at][:strings.LastIndexByte(words[at], '-')]
	}
	return words
}

func passOn(_ []string, pass func() []byte) []byte { return pass() }

func (s *stage) listen(r *relay) []string {
	listener, err := net.Listen("tcp", cmp.Or(r.host, "127.0.0.1")+":0")
	must(s.T, err)
	s.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			stop := context.AfterFunc(s.Context(), func() { _ = conn.Close() })
			go func() { r.serve(conn); stop() }()
		}
	}()
	return []string{listener.Addr().String()}
}

func (r *relay) serve(conn net.Conn) {
	defer conn.Close()
	server, err := net.Dial("tcp", r.server)
	if err != nil {
		return
	}
	defer server.Close()
	commands, replies := resp.NewReader(conn), resp.NewReader(server)
	for command, err := commands.Read(); err == nil; command, err = commands.Read() {
		var words []string
		for _, word := range command.Elems {
			words = append(words, string(word.Text))
		}
		if r.admit != nil && !r.admit(words) {
			return
		}
		reply := r.answer(conn, words, func() (reply []byte) {
			_, _ = server.Write(resp.AppendCommand(nil, words...))
			value, _ := replies.Read()
			if value.Kind == resp.Simple && bytes.HasPrefix(value.Text, []byte("WAITED ")) { // it precedes the reply
				reply = appendValue(reply, value)
				value, _ = replies.Read()
			}
			return appendValue(reply, value)
		})
		if reply == nil {
			return
		}
		_, _ = conn.Write(reply)
	}
}

func (r *relay) answer(conn net.Conn, words []string, pass func() []byte) []byte {
	switch words[0] {
	case "CLUSTER":
		return r.slots()
	case "PING", "CLIENT", "WP.UNORDERED", "WP.WAITS", "WP.READY":
		return pass()
	}
	if r.steady {
		reply := pass()
		for ; bytes.Contains(reply, []byte("-TRYAGAIN ")); reply = pass() {
			r.hidden.Add(1)
			time.Sleep(time.Millisecond)
		}
		pass = func() []byte { return reply }
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.carried != nil {
		r.carried[carriage{conn, strings.Join(withoutDeadline(words), " ")}]++
	}
	return r.meddle(words, pass)
}

// tries is how often a client has sent one command. A stall of the machine makes it send copies,
// but on other connections, so only the second count can be raised by that.
type tries struct{ onOneConnection, onAll int }

// counting is relayTo, and also tells how often the client has tried a command on a key.
func (s *stage) counting(server string, meddle func(words []string, pass func() []byte) []byte) (cache []string, count func(name, key string) tries) {
	r := &relay{server: server, meddle: meddle, carried: map[carriage]int{}}
	return s.listen(r), func(name, key string) (t tries) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for c, times := range r.carried {
			if strings.HasPrefix(c.command, name+" "+s.key(key)+" ") {
				t = tries{max(t.onOneConnection, times), t.onAll + times}
			}
		}
		return t
	}
}

func (r *relay) slots() []byte {
	if len(r.region) == 0 {
		return resp.AppendArray(nil, 0)
	}
	reply := resp.AppendArray(resp.AppendArray(nil, 1), 2+len(r.region))
	reply = resp.AppendInt(resp.AppendInt(reply, 0), keyspace.Slots-1)
	for _, addr := range r.region {
		at := netip.MustParseAddrPort(addr)
		reply = resp.AppendBulk(resp.AppendArray(reply, 2), []byte(at.Addr().String()))
		reply = resp.AppendInt(reply, int64(at.Port()))
	}
	return reply
}

func appendValue(dst []byte, v resp.Value) []byte {
	switch v.Kind {
	case resp.Int:
		return resp.AppendInt(dst, v.Int)
	case resp.Simple:
		return resp.AppendSimple(dst, string(v.Text))
	case resp.Error:
		return resp.AppendError(dst, string(v.Text))
	case resp.Bulk:
		return resp.AppendBulk(dst, v.Text)
	case resp.Array:
		dst = resp.AppendArray(dst, len(v.Elems))
		for _, elem := range v.Elems {
			dst = appendValue(dst, elem)
		}
		return dst
	default:
		return resp.V2.AppendNull(dst)
	}
}
