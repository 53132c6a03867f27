package faults

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// A client gives up on a write, and writes the key again through another node.
func TestWriteThatWaitedInAPausedNodeUndoesNothing(t *testing.T) {
	r := start(t, 1, 3)
	paused := r.file.Nodes[0]
	other, idle := r.connect(r.file.Nodes[1]), r.connect(paused)
	type abandoned struct {
		key  string
		conn *rawresp.Conn
		// text is sent during the pause.
		text string
	}
	var writes []abandoned
	for _, command := range []string{"SET %s 399", "SETEX %s 100 399", "DEL %s", "WP.SET %s 399 new ID *", "WP.DEL %s new ID *"} {
		for _, place := range []string{"socket", "backlog", "behind-reads", "half-sent"} {
			w := abandoned{key: r.unique(place)}
			w.text = fmt.Sprintf(command+"\n", w.key)
			if place != "backlog" {
				w.conn = r.connect(paused)
				r.say(w.conn, "PING")
			}
			switch place {
			case "behind-reads":
				w.text = strings.Repeat("GET "+strings.Repeat("k", 100)+"\n", 300) + w.text
			case "half-sent":
				_, err := w.conn.Write([]byte(w.text[:5]))
				r.must(err)
				w.text = w.text[5:]
			}
			writes = append(writes, w)
		}
	}
	r.fault("pause", paused.Name)
	for i := range writes {
		w := &writes[i]
		if w.conn == nil {
			w.conn = r.connect(paused)
		}
		_, err := w.conn.Write([]byte(w.text))
		r.must(err)
		r.must(w.conn.Conn.(*net.TCPConn).CloseWrite())
	}
	time.Sleep(readLimit) // the clients' timeout
	for _, w := range writes {
		r.say(other, "SET "+w.key+" 455")
	}
	r.fault("resume", paused.Name)
	for _, w := range writes {
		r.must(w.conn.SetDeadline(time.Now().Add(patience)))
		replies, err := io.ReadAll(w.conn)
		r.must(err)
		if got := r.say(other, "GET "+w.key); got != "$455" {
			t.Errorf("%s went back to %s, after %q", w.key, got, replies[max(0, len(replies)-40):])
		}
	}
	// Connections that held nothing go on, and so do new ones.
	r.say(idle, "SET fare 455")
	r.say(r.connect(paused), "SET fare 456")
}

// The pause catches writes at every stage: in admission, between a plain write's two
// rounds, and on their way to a replica.
func TestWritesInFlightAtAPauseUndoNothing(t *testing.T) {
	r := start(t, 1, 6)
	paused, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	for range 3 {
		keys := names(r.unique("flight"), 40)
		var conns []*rawresp.Conn
		for i, key := range keys {
			c := r.connect(paused)
			command := []string{"SET %s 399\n", "WP.SET %s 399 new ID *\n"}[i%2]
			r.must(c.SetDeadline(time.Now().Add(patience)))
			_, err := c.Write([]byte(strings.Repeat(fmt.Sprintf(command, key), 200)))
			r.must(err)
			r.must(c.Conn.(*net.TCPConn).CloseWrite())
			conns = append(conns, c)
		}
		r.fault("pause", paused.Name)
		time.Sleep(readLimit) // the clients' timeout
		r.insist(other, forEach(keys, "SET", "KEY", "455")...)
		r.fault("resume", paused.Name)
		for i, key := range keys {
			_, err := io.Copy(io.Discard, conns[i])
			r.must(err)
			if got := r.say(other, "GET "+key); got != "$455" {
				t.Errorf("%s went back to %s", key, got)
			}
		}
	}
}

// The write waits behind others that time out, until after the node is back in touch.
func TestWriteThatWaitedInACutOffNodeUndoesNothing(t *testing.T) {
	r := start(t, 1, 3)
	victim, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	r.fault("cut", victim.Name)
	waiting := map[string]*rawresp.Conn{}
	for _, command := range []string{"SET %s 399", "DEL %s", "WP.SET %s 399 new ID *"} {
		for _, ahead := range []string{"SET a 1\n", "DEL a\n", "GET a\nSET b 1\n", "MGET " + strings.Repeat("k", 4000) + "\n"} {
			key := r.unique("fare")
			waiting[key] = r.connect(victim)
			_, err := fmt.Fprintf(waiting[key], strings.Repeat(ahead, 20)+command+"\nECHO end\n", key)
			r.must(err)
		}
	}
	time.Sleep(300 * time.Millisecond) // the clients' timeout
	for key := range waiting {
		r.eventually("the key is written again", func() bool { return r.say(other, "SET "+key+" 455") == "+OK" })
	}
	r.fault("heal")
	for key, c := range waiting {
		r.must(c.SetDeadline(time.Now().Add(patience)))
		for last := ""; last != "end"; {
			reply, err := c.Replies.Read()
			r.must(err)
			last = string(reply.Text)
		}
		if got := r.say(other, "GET "+key); got != "$455" {
			t.Errorf("%s is %q", key, got)
		}
	}
}

// Stock clients resend on these, and ioredis does even if its caller has moved on.
func TestWriteWithoutAnIDGetsNoErrorThatClientsResend(t *testing.T) {
	r := start(t, 1, 3)
	victim := r.file.Nodes[0]
	writes := []string{
		"SET a 1", "SETEX a 100 1", "DEL a b", "MSET a 1 b 1", "EXPIRE a 100", "EXPIRE a 0", "GETEX a PXAT 1",
		strings.Repeat("SET a 1\n", 7) + "SET a 1", "MULTI\nSET a 1\nEXEC", "WP.SET a 1 new ID *", "WP.ATOMIC new ID * DEL a",
	}
	introductions := []string{"CLIENT SETINFO LIB-NAME ioredis", "PING", "CLIENT SETINFO LIB-NAME unheard-of"}
	each := len(writes)
	writes = slices.Repeat(writes, len(introductions))
	r.say(r.connect(victim), "SET a 0")
	// refused sends each write on a connection of its own, between two faults.
	refused := func(before, after func()) {
		var conns []*rawresp.Conn
		for i := range writes {
			c := r.connect(victim)
			r.say(c, introductions[i/each])
			conns = append(conns, c)
		}
		before()
		for i, c := range conns {
			_, err := c.Write([]byte(writes[i] + "\n"))
			r.must(err)
			r.must(c.Conn.(*net.TCPConn).CloseWrite())
		}
		after()
		for i, c := range conns {
			r.must(c.SetDeadline(time.Now().Add(patience)))
			replies, err := io.ReadAll(c)
			r.must(err)
			text := "\n" + string(replies)
			if refusals := strings.Count(text, "\n-"); refusals == 0 || refusals != strings.Count(text, "\n-TIMEOUT")+strings.Count(text, "\n-MASTERDOWN") {
				t.Errorf("%q got %q after %q", writes[i], text, introductions[i/each])
			}
		}
	}
	refused(func() { r.fault("pause", victim.Name) }, func() {
		time.Sleep(2 * readLimit)
		r.fault("resume", victim.Name)
	})
	refused(func() { r.fault("cut", victim.Name) }, func() {})
	refused(func() {
		c := r.connect(victim)
		r.eventually("the node knows that it is cut off", func() bool {
			return outcome(c.Do(patience, "GET", "a")) == "CLUSTERDOWN"
		})
	}, func() {})
}

// This is valkey-benchmark's load: 64 connections, 32 deep, and by default all on one key.
func TestABusyNodeDoesNotTakeItselfForPaused(t *testing.T) {
	r := start(t, 1, 3)
	n := r.file.Nodes[0]
	for _, keys := range []int{1, 100_000} {
		var group errgroup.Group
		var written atomic.Int64
		began := r.now()
		for range 64 {
			c := r.connect(n)
			group.Go(func() error {
				for commands := make([][]string, 32); r.now()-began < 2*time.Second; {
					for i := range commands {
						commands[i] = []string{"SET", fmt.Sprint("key:", rand.IntN(keys)), "xxx"}
					}
					a := attempt{span: span{from: r.now()}, command: "SET", node: n.Name}
					replies, err := pipeline(c, commands)
					if a.to = r.now(); err != nil {
						return err
					}
					if i := slices.IndexFunc(replies, func(v resp.Value) bool { return v.Err() != nil }); i >= 0 {
						a.outcome, a.text = outcome(replies[i], nil), string(replies[i].Text)
					}
					r.noteAttempt(a)
					written.Add(int64(len(commands)))
				}
				return nil
			})
		}
		r.must(group.Wait())
		t.Logf("%d writes to %d keys; the node has stood still for %v", written.Load(), keys, r.status(n).Stalled.Duration())
	}
	r.served(func(attempt) bool { return true })
}
