package main

import (
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Shoppers also act as stock clients, which have no tokens and use several connections.

const (
	// pipelined is how many increments leave together.
	pipelined = 4
	askEvery  = 2 * time.Millisecond
)

// onNewConnection returns a plain session on any of its nodes, or nil. The caller closes its connection.
func (s *session) onNewConnection() *session {
	plain, node := s.newSession(), s.choose(s.nodes)
	conn, err := s.pool.Dial(s.cluster.Nodes[node].Addr, 2*s.wait)
	if err != nil {
		return nil // the other sessions record that
	}
	plain.plain, plain.nodes, plain.wait = conn, []int{node}, remoteWait
	return plain
}

// askPlainly sends the calls' commands at once, and never again. Each comes after the last that was answered.
func (s *session) askPlainly(calls []*Call, commands ...[]string) (answered bool) {
	began := s.now()
	err := s.plain.Send(s.wait, commands...)
	answered = true
	for _, c := range calls {
		var reply resp.Value
		if err == nil {
			reply, err = s.plain.Replies.Read()
		}
		t := try{Node: s.nodes[0], At: began, Took: s.now() - began}
		if t.Outcome = s.outcome(t.Node, reply, err); t.Outcome == "" && c.Kind != note {
			t.Outcome = c.takeNumbers(reply)
		}
		c.After, c.Tries = s.after, []try{t}
		if s.out.add(line{Call: c}); c.answered() {
			s.after = []ref{c.ID}
		}
		answered = answered && c.answered()
	}
	return answered
}

// handOver has a giver in any region write a free key and then set a new baton, for which a taker here is asking.
// Those decisions stand for a lock's release and its grant. The taker then reads the key. Each call has a connection of its own.
func (s *shopper) handOver(baton string) {
	var on [4]*session
	for i, far := 0, s.abroad(); i < len(on); i++ {
		if on[i] = []*session{far, far, s.session, s.session}[i].onNewConnection(); on[i] == nil {
			return
		}
		defer on[i].plain.Close()
	}
	writer, giver, taker, reader := on[0], on[1], on[2], on[3]
	data := itemKey(baton, 0)
	var giving sync.WaitGroup
	var over atomic.Bool
	defer giving.Wait()
	giving.Go(func() {
		defer over.Store(true)
		if writer.askPlainly([]*Call{writer.begin(note, data)}, []string{"SET", s.name(data), "1"}) {
			giver.askPlainly([]*Call{giver.begin(pass, baton)}, []string{"SETNX", s.name(baton), "1"})
		}
	})
	for last := false; !last; time.Sleep(askEvery) {
		last = over.Load()
		c := taker.begin(pass, baton)
		if !taker.askPlainly([]*Call{c}, []string{"GETDEL", s.name(baton)}) {
			return
		}
		if c.Number == 1 {
			reader.after = taker.after // for the evidence alone
			reader.askPlainly([]*Call{reader.begin(guarded, data)}, []string{"GET", s.name(data)})
			return
		}
	}
}

// countInPipeline adds to a counter that the other shoppers add to with tokens.
func (s *shopper) countInPipeline(key string) {
	plain := s.onNewConnection()
	if plain == nil {
		return
	}
	defer plain.plain.Close()
	var calls []*Call
	var commands [][]string
	for range pipelined {
		calls, commands = append(calls, plain.begin(addition, key)), append(commands, []string{"INCR", s.name(key)})
	}
	s.used[key] = tallies[0]
	plain.askPlainly(calls, commands...)
}

func twinKey(tally string) string { return tally + ":twin" }

// compareTwins has a new session in any region read both keys of a tally in one snapshot.
func (s *shopper) compareTwins(key string) {
	b := s.newSession().roam().abroad()
	c := b.begin(twins, key)
	reply := b.retry(c, []string{"WP.MGET", s.name(key), s.name(twinKey(key)), b.tokenToSend()})
	for _, v := range reply.Elems[min(1, len(reply.Elems)):] {
		size, _ := strconv.ParseInt(string(v.Text), 10, 64) // a miss is 0
		c.Items = append(c.Items, ref(size))
	}
	b.conclude(c, 2, reply)
}
