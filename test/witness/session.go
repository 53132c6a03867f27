package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

const (
	// nearWait is well over readLimit, so that a slow read is seen to be one.
	nearWait, remoteWait = 250 * time.Millisecond, 3 * time.Second
	// A write is not sent again once its ID is near its end.
	idLife  = 50 * second
	forever = 1 << 30
)

var tokenText = regexp.MustCompile(`^[A-Za-z0-9_-]+$`)

// session carries a token from call to call, or else is one connection of plain
// commands. A copy of one is a branch.
type session struct {
	*recorder
	id    int
	token string
	after []ref
	plain *rawresp.Conn

	nodes    []int
	wait     time.Duration
	tries    int
	deadline micros
	// roams is true if it picks keys of scopes too. The others meet scopes only in
	// the past of what they read, so no fault of a scope's regions excuses them.
	roams bool
	// hint is the last key that it wrote, and heard the hints in the values that
	// it has just read: keys that must now be there.
	hint  string
	heard []string
}

func (r *recorder) newSession() *session {
	return &session{
		recorder: r, id: int(r.next(&r.sessions)), token: "new", hint: "-",
		nodes: r.near, wait: nearWait, tries: forever, deadline: r.end + grace,
	}
}

func (s *session) join(token string, after []ref) {
	s.token, s.after = s.token+"."+token, slices.Concat(s.after, after)
}

func (s *session) tokenToSend() string {
	if s.DropTokens {
		return "new"
	}
	return s.token
}

// name keeps the keys of different runs apart.
func (r *recorder) name(key string) string {
	prefix, rest := splitKey(key)
	if rest, shops := strings.CutPrefix(rest, shopRow); shops {
		return fmt.Sprint(prefix, "witness:", shopRow, r.Start, ":", rest)
	}
	return fmt.Sprint(prefix, "witness:", r.Start, ":", rest)
}

func value(key string, id ref, hint string) string {
	return fmt.Sprint(key, " ", id, " ", hint, " ", strings.Repeat(".", int(id%300)))
}

// parse returns the write that a key's value came from, and its hint.
func parse(key string, v resp.Value) (ref, string) {
	if v.Kind == resp.Null {
		return miss, ""
	}
	if fields := strings.Split(string(v.Text), " "); len(fields) == 4 {
		if id, err := strconv.ParseInt(fields[1], 10, 64); err == nil && id > 0 && value(key, ref(id), fields[2]) == string(v.Text) {
			return ref(id), fields[2]
		}
	}
	return corrupt, ""
}

func (s *session) begin(k kind, keys ...string) *Call {
	return &Call{ID: ref(s.next(&s.calls)), Session: s.id, Kind: k, Plain: s.plain != nil, After: s.after, Keys: keys}
}

// try sends a command once. Connecting is no part of its time, unless that fails.
func (s *session) try(words []string) (t try, reply resp.Value) {
	t = try{Node: s.choose(s.nodes), At: s.now()}
	addr, conn := s.cluster.Nodes[t.Node].Addr, s.plain
	var err error
	if conn == nil {
		conn, err = s.pool.Take(addr, 2*s.wait)
	}
	if err == nil {
		t.At = s.now()
		if reply, err = conn.Do(s.wait, words...); err != nil {
			conn.Close()
		} else if s.plain == nil {
			s.pool.Give(addr, conn)
		}
	}
	t.Took = s.now() - t.At
	t.Outcome = s.outcome(t.Node, reply, err)
	return t, reply
}

// outcome names how a try ended, and keeps later ones from a node that failed.
func (s *session) outcome(node int, reply resp.Value, err error) string {
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		s.shunned[node].Store(int64(s.now() + second/2))
		return silent
	case err != nil:
		s.pool.Forget(s.cluster.Nodes[node].Addr)
		return broken + " " + err.Error()
	case reply.Kind == resp.Error:
		return string(reply.Text)
	}
	return ""
}

// send retries a command, records the call, and carries the session on. A reply
// with a token must have so many elements after it, which send returns.
func (s *session) send(c *Call, elements int, words ...string) []resp.Value {
	return s.conclude(c, elements, s.retry(c, words))
}

func (s *session) retry(c *Call, words []string) (reply resp.Value) {
	for {
		var t try
		t, reply = s.try(words)
		c.Tries = append(c.Tries, t)
		if !c.retryable() || len(c.Tries) == s.tries || (c.Kind.writes() || c.Kind.shops()) && s.now()-c.began() > idLife {
			break
		}
		if s.now() > s.deadline {
			c.Stuck = s.tries == forever
			break
		}
		time.Sleep(time.Duration(min(len(c.Tries)-1, 20)) * 5 * time.Millisecond)
	}
	return reply
}

// conclude records a call whose last try had this reply.
func (s *session) conclude(c *Call, elements int, reply resp.Value) []resp.Value {
	defer s.out.add(line{Call: c})
	if !c.answered() {
		return nil
	}
	rest := reply.Elems
	if reply.Kind != resp.Array {
		rest = []resp.Value{reply}
	}
	if s.plain == nil && len(rest) == elements+1 && tokenText.Match(rest[0].Text) {
		s.token, c.Token, rest = string(rest[0].Text), len(rest[0].Text), rest[1:]
	} else if s.plain == nil || c.Kind.reads() && len(rest) != elements {
		c.Tries[len(c.Tries)-1].Outcome = malformed
		return nil
	}
	s.after = []ref{c.ID}
	if c.Kind.reads() {
		s.heard = nil
		for i, key := range c.Keys {
			id, hint := parse(key, rest[i])
			c.Got = append(c.Got, id)
			if hint != "" && hint != "-" && (s.roams || !strings.Contains(hint, scopeMark)) {
				s.heard = append(s.heard, hint)
			}
		}
	}
	return rest
}

// command adds the token to a plain command's words, if the session has one.
func (s *session) command(words ...string) []string {
	if s.plain == nil {
		words = append(words, s.tokenToSend())
		words[0] = "WP." + words[0]
	}
	return words
}

func (s *session) read(k kind, keys ...string) *Call {
	words := []string{"GET"}
	if len(keys) > 1 {
		words[0] = "MGET"
	}
	for _, key := range keys {
		words = append(words, s.name(key))
	}
	c := s.begin(k, keys...)
	s.send(c, len(keys), s.command(words...)...)
	return c
}

// write sets or deletes a key, and returns the words that do so again.
func (s *session) write(k kind, key string) (*Call, []string) {
	c := s.begin(k, key)
	words := s.command("DEL", s.name(key))
	if k == set {
		words = s.command("SET", s.name(key), value(key, c.ID, s.hint))
	}
	if s.plain == nil {
		words = append(words, "ID", rawresp.NewID(0))
	}
	s.change(c, words...)
	return c, words
}

func (s *session) change(c *Call, words ...string) {
	s.send(c, 0, words...)
	s.noteWritten(c)
}

func (s *session) noteWritten(c *Call) {
	if c.answered() {
		s.hint = c.Keys[0]
		s.mu.Lock()
		defer s.mu.Unlock()
		s.written[s.hint] = true
	}
}

func (s *session) merge() { s.send(s.begin(merge), 0, "WP.MERGE", s.tokenToSend()) }
