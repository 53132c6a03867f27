package main

import (
	"fmt"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Some seats also get ordinary writes from before their holds: a message's, a fill whose miss came
// first, or some that another region has just acknowledged. None may end a hold, so checkHolds judges them. They are recorded as looks that find no size.

// holdAmidWrites begins such a write, takes the seat for good, finishes the write in any region, and asks for the seat again.
func (s *shopper) holdAmidWrites(key string) {
	began, name := s.now(), s.name(key)
	begin := pick([]func(key, name string) func(string) []string{s.beginFill, s.beginMessage, s.beginMessage, s.setAndDelete, s.setAndDelete})
	write := begin(key, name)
	if write == nil {
		return
	}
	c := s.begin(hold, key)
	s.decide(c, "SET", fmt.Sprint(c.ID), "NX", "GET")
	if !c.answered() || c.Number != 0 || s.now()-began > idLife/2 {
		return
	}
	worker := s.abroad()
	worker.meddle(key, write(worker.tokenToSend())...)
	again := worker.begin(hold, key)
	worker.decide(again, "SET", fmt.Sprint(again.ID), "NX", "GET")
}

// beginMessage and beginFill return what makes the words of the write, given a token, or nil.
func (s *session) beginMessage(key, name string) func(token string) []string {
	reply := s.meddle(key, "WP.STAMP", s.tokenToSend())
	if len(reply) != 2 {
		return nil
	}
	return func(token string) []string {
		return append(pick([][]string{{"WP.DEL", name}, {"WP.SET", name, "0"}}), token, "ID", string(reply[1].Text)+"+0")
	}
}

func (s *session) beginFill(key, name string) func(token string) []string {
	reply := s.meddle(key, "WP.LOAD", name, s.tokenToSend())
	if len(reply) != 3 || reply[1].Kind != resp.Null || reply[2].Kind == resp.Null {
		return nil
	}
	return func(token string) []string { return []string{"WP.FILL", name, "0", token, string(reply[2].Text)} }
}

// setAndDelete has a session in any region leave a seat empty, of which the shopper's token knows nothing. Its write is a mere read.
func (s *session) setAndDelete(key, name string) func(token string) []string {
	other := s.newSession().roam().abroad()
	id := func() []string { return []string{"ID", rawresp.NewID(0)} }
	other.meddle(key, append([]string{"WP.SET", name, "-1", other.tokenToSend()}, id()...)...)
	if other.token == token.New {
		return nil
	}
	set := other.token
	other.meddle(key, pick([][]string{
		append([]string{"WP.DEL", name, other.tokenToSend()}, id()...),
		append(append([]string{"WP.ATOMIC", other.tokenToSend()}, id()...), "DEL", name, "DEL", s.name(itemKey(key, 0))),
	})...)
	if other.token == set {
		return nil
	}
	return func(token string) []string { return []string{"WP.GET", name, token} }
}

// meddle sends a command whose reply begins with a token, or is STALE, and returns its elements.
func (s *session) meddle(key string, words ...string) []resp.Value {
	c := s.begin(look, key)
	reply := s.retry(c, words)
	if last := &c.Tries[len(c.Tries)-1]; strings.HasPrefix(last.Outcome, "STALE") {
		last.Outcome = ""
		s.out.add(line{Call: c})
		return nil
	}
	if s.conclude(c, max(len(reply.Elems)-1, 0), reply); !c.answered() {
		return nil
	}
	return reply.Elems
}
