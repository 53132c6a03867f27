package faults

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// record is all that the suite's own clients sent and got.
type record struct {
	serial atomic.Int64

	recording sync.Mutex // guards the rest
	ops       []history.Op
	attempts  []attempt
	sightings []sighting
	// writers has the latest state of each session with an acknowledged write.
	writers map[*session]session
}

// attempt is one command sent to one node.
type attempt struct {
	span
	command, node string
	// home is where the session began, and region where it is now.
	home, region  string
	outcome, text string
}

func (a attempt) moved() bool { return a.home != a.region }
func (a attempt) read() bool  { return strings.HasSuffix(a.command, "GET") }

func (a attempt) String() string {
	return fmt.Sprintf("%s on %s at %v, by a session from %s, took %v: %s", a.command, a.node,
		a.from.Round(time.Millisecond), a.home, a.length().Round(100*time.Microsecond), a.text)
}

// unique returns a text that no other call returns.
func (r *record) unique(prefix string) string { return fmt.Sprint(prefix, r.serial.Add(1)) }

func (r *record) add(op history.Op) int {
	r.recording.Lock()
	defer r.recording.Unlock()
	r.ops = append(r.ops, op)
	return len(r.ops) - 1
}

func (r *record) noteAttempt(a attempt) {
	r.recording.Lock()
	defer r.recording.Unlock()
	r.attempts = append(r.attempts, a)
}

// session is a task that carries a token, or else one connection of plain commands.
type session struct {
	r     *rig
	home  string
	token string
	after []int
	// nodes are those that it picks from for each call.
	nodes []node
	plain *rawresp.Conn
	// tries is how often a call is sent before the session gives up.
	tries int
	// padding follows every value that it writes, and is left out of the record.
	padding int
	// last is the latest attempt.
	last attempt
}

const (
	// firstWait is how long a node may stay silent before the call goes to
	// another. It is over readLimit, so that a slow read is seen to be one.
	firstWait = 150 * time.Millisecond
	dialWait  = time.Second
	// stubborn is the number of tries for a call that has to succeed.
	stubborn = 100
)

// session starts one that hops among the nodes, which are in one region.
func (r *rig) session(nodes ...node) *session {
	return &session{r: r, home: nodes[0].Region, token: "new", nodes: nodes, tries: stubborn}
}

// on returns a branch of the session that uses only these nodes.
func (s *session) on(nodes ...node) *session {
	branch := *s
	branch.nodes = nodes
	return &branch
}

func (s *session) join(other *session) {
	s.token, s.after = s.token+"."+other.token, slices.Concat(s.after, other.after)
}

// move carries the token to another region, which takes the one-way delay.
func (s *session) move(region string) {
	time.Sleep(s.r.file.RTT(s.nodes[0].Region, region) / 2)
	s.nodes = s.r.nodesIn(region)
}

// try sends a command once, and records how that went.
func (s *session) try(n node, wait time.Duration, words []string) (reply resp.Value) {
	r, c := s.r, s.plain
	a := attempt{command: words[0], node: n.Name, home: s.home, region: n.Region, span: span{from: r.now()}}
	var err error
	if c == nil {
		c, err = r.pool.Take(n.Addr, dialWait)
	}
	if err == nil {
		a.from = r.now() // connecting is no part of a call's time, unless it fails
		if reply, err = c.Do(wait, words...); err != nil {
			c.Close()
		} else if s.plain == nil {
			r.pool.Give(n.Addr, c)
		}
	}
	a.to, a.outcome, a.text = r.now(), outcome(reply, err), "answered"
	if err != nil {
		a.text = err.Error()
	} else if a.outcome != "" {
		a.text = string(reply.Text)
	}
	if (a.outcome == "TIMEOUT" || a.outcome == "TRYAGAIN") && (a.outcome == "TIMEOUT") != writesWithoutID(words) {
		r.t.Errorf("a write without an ID gets TIMEOUT, and anything else TRYAGAIN: %v", a)
	}
	s.last = a
	r.noteAttempt(a)
	return reply
}

func writesWithoutID(words []string) bool {
	switch words[0] {
	case "WP.SET", "WP.DEL", "WP.ATOMIC":
		i := slices.Index(words, "ID")
		return i < 0 || words[i+1] == "*"
	default:
		return slices.Contains([]string{"SET", "DEL", "MSET"}, words[0])
	}
}

// call sends the same command until it is answered for good, or out of tries.
func (s *session) call(words ...string) (reply resp.Value, ok bool) {
	for i := range s.tries {
		n := pick(s.nodes)
		if s.last.outcome == silent && n.Name == s.last.node {
			n = pick(s.nodes)
		}
		if reply = s.try(n, firstWait*time.Duration(1+min(i, 10)), words); !retryable(s.last.outcome) || s.r.t.Context().Err() != nil {
			break
		}
		time.Sleep(time.Duration(i) * 5 * time.Millisecond)
	}
	return reply, s.last.outcome == ""
}

// note records an operation that has just ended, and carries the session on.
func (s *session) note(op history.Op, token []byte) {
	op.After, op.Plain, op.Node, op.Region, op.Ended = s.after, s.plain != nil, s.last.node, s.last.region, s.r.now()
	s.after = []int{s.r.add(op)}
	if token == nil {
		return
	}
	if s.token = string(token); len(token) > tokenLimit {
		s.r.t.Errorf("a token has %d characters: %s", len(token), token)
	}
	if op.Kind != history.Read {
		s.r.recording.Lock()
		defer s.r.recording.Unlock()
		if s.r.writers == nil {
			s.r.writers = map[*session]session{}
		}
		s.r.writers[s] = *s
	}
}

// read returns the keys' values, or nil if it got no answer.
func (s *session) read(keys ...string) []string {
	words := slices.Concat([]string{"GET"}, keys)
	if len(keys) > 1 {
		words[0] = "MGET"
	}
	if s.plain == nil {
		words = append(words, s.token)
		words[0] = "WP." + words[0]
	}
	began := s.r.now()
	reply, ok := s.call(words...)
	if !ok {
		return nil
	}
	return s.noteRead(began, keys, reply)
}

func (s *session) noteRead(began time.Duration, keys []string, reply resp.Value) (values []string) {
	var token []byte
	elems := reply.Elems
	if reply.Kind != resp.Array {
		elems = []resp.Value{reply}
	} else if s.plain == nil {
		token, elems = elems[0].Text, elems[1:]
	}
	for _, e := range elems {
		values = append(values, unpadded(string(e.Text)))
	}
	s.note(history.Op{Kind: history.Read, Keys: keys, Values: values, Began: began}, token)
	return values
}

// change is a write that can be sent any number of times.
type change struct {
	op    history.Op
	words []string
}

func (s *session) prepare(kind history.Kind, key string) change {
	c := change{op: history.Op{Kind: kind, Keys: []string{key}, Began: s.r.now()}, words: []string{"DEL", key}}
	if kind == history.Set {
		c.op.Values = []string{s.r.unique("v")}
		c.words = []string{"SET", key, c.op.Values[0] + testutil.Noise(paddingMark, s.padding)}
	}
	if s.plain == nil {
		c.words = append(c.words, s.token, "ID", rawresp.NewID(0))
		c.words[0] = "WP." + c.words[0]
	}
	return c
}

// commit reports whether the write was acknowledged.
func (s *session) commit(c change) bool {
	var reply resp.Value
	if reply, c.op.Acknowledged = s.call(c.words...); !c.op.Acknowledged || s.plain != nil {
		reply.Text = nil
	}
	s.note(c.op, reply.Text)
	return c.op.Acknowledged
}

func (s *session) write(kind history.Kind, key string) bool { return s.commit(s.prepare(kind, key)) }

// mustWrite and mustRead are for a test's own goroutine.
func (s *session) mustWrite(kind history.Kind, keys ...string) {
	s.r.t.Helper()
	for _, key := range keys {
		if !s.write(kind, key) {
			s.r.t.Fatalf("cannot write %q: %v", key, s.last)
		}
	}
}

func (s *session) mustRead(keys ...string) (values []string) {
	s.r.t.Helper()
	for chunk := range slices.Chunk(keys, 100) {
		got := s.read(chunk...)
		if got == nil {
			s.r.t.Fatalf("cannot read %q: %v", chunk[0], s.last)
		}
		values = append(values, got...)
	}
	return values
}

func names(prefix string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprint(prefix, ":", i))
	}
	return keys
}

const paddingMark = "\x01"

// unpadded leaves a value whole if its padding is damaged, so that the checker finds it invented.
func unpadded(value string) string {
	if at := strings.Index(value, paddingMark); at >= 0 && value[at:] == testutil.Noise(paddingMark, len(value)-at) {
		return value[:at]
	}
	return value
}
