package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// Each recorder rewrites two rows of keys, one by pipelines of plain SETs and one by
// atomic writes. Nobody else writes them, so no rival can explain a write that shows
// out of order or in part.
const (
	rowKeys                 = 24
	pipelinedRow, atomicRow = "q", "a"
	// batchWait is how long a whole pipeline may take.
	batchWait = time.Second
)

// rowOf returns so many keys of a recorder's row, all different, in a random order.
func rowOf(row string, recorder, count int) (keys []string) {
	for _, n := range rand.Perm(rowKeys)[:count] {
		keys = append(keys, fmt.Sprint(row, recorder, ":", n))
	}
	return keys
}

func (s *session) someRowKeys() []string {
	if s.roams {
		return s.someChain()
	}
	return rowOf(pick([]string{pipelinedRow, atomicRow}), rand.IntN(len(s.Recorders)), 2+rand.IntN(10))
}

// onConnections runs a step over and over, on a new connection every few seconds and
// after each failure.
func (s *session) onConnections(calls int64, step func() (answered bool)) {
	s.tries = 1
	for ; s.running(); time.Sleep(s.pause(calls)) {
		node := s.choose(s.near)
		conn, err := s.pool.Dial(s.cluster.Nodes[node].Addr, 2*s.wait)
		if err != nil {
			continue // the other sessions record that
		}
		s.plain, s.nodes, s.after, s.hint = conn, []int{node}, nil, "-"
		for until := min(s.now()+3*second, s.end); s.now() < until && step(); {
			time.Sleep(s.pause(calls))
		}
		conn.Close()
	}
}

// pipeline sends the calls' commands at once. Each follows the last that was answered.
func (s *session) pipeline(calls []*Call, commands [][]string) (answered bool) {
	began := s.now()
	err := s.plain.Send(batchWait, commands...)
	answered = true
	for _, c := range calls {
		var reply resp.Value
		if err == nil {
			reply, err = s.plain.Replies.Read()
		}
		t := try{Node: s.nodes[0], At: began, Took: s.now() - began}
		t.Outcome = s.outcome(t.Node, reply, err)
		c.After, c.Tries = s.after, []try{t}
		s.conclude(c, len(c.Keys), reply)
		if c.Kind.writes() {
			s.noteWritten(c)
		}
		answered = answered && c.answered()
	}
	return answered
}

func (s *session) setInPipeline(keys ...string) (answered bool) {
	var calls []*Call
	var commands [][]string
	hint := s.hint
	for _, key := range keys {
		c := s.begin(set, key)
		calls, commands = append(calls, c), append(commands, []string{"SET", s.name(key), value(key, c.ID, hint)})
		hint = key
	}
	return s.pipeline(calls, commands)
}

// writePipelines never reads, so plain reads are held to all that it has written.
func (s *session) writePipelines() {
	s.onConnections(8, func() bool {
		// Some keys come twice, and a few pipelines are longer than a node takes at once.
		keys := append(rowOf(pipelinedRow, s.Index, 2+rand.IntN(12)), s.ownKey(), anySharedKey())
		runs := 1
		if rand.IntN(100) == 0 {
			runs = 120
		}
		for range runs {
			keys = append(keys, rowOf(pipelinedRow, s.Index, 2+rand.IntN(6))...)
		}
		return s.setInPipeline(keys...)
	})
}

// readPipelines takes snapshots in a pipeline, and at times writes what depends on them.
func (s *session) readPipelines() {
	s.onConnections(2, func() bool {
		var calls []*Call
		var commands [][]string
		for range 2 + rand.IntN(6) {
			c := s.begin(get, append(s.someRowKeys(), anySharedKey())...)
			words := []string{"MGET"}
			for _, key := range c.Keys {
				words = append(words, s.name(key))
			}
			calls, commands = append(calls, c), append(commands, words)
		}
		if !s.pipeline(calls, commands) {
			return false
		}
		return rand.IntN(8) > 0 || s.setInPipeline(append(s.someSharedKeys(), s.ownKey(), s.ownKey(), s.ownKey(), s.ownKey())...)
	})
}

// writeTogether sets some keys and deletes others in one atomic write. No key may come
// twice. It is recorded as a call for each key, one after another.
func (s *session) writeTogether(sets, dels []string) {
	words := []string{"WP.ATOMIC", s.tokenToSend(), "ID", rawresp.NewID(0)}
	var parts []*Call
	for _, key := range sets {
		c := s.begin(set, key)
		parts, words = append(parts, c), append(words, "SET", s.name(key), value(key, c.ID, s.hint))
	}
	for _, key := range dels {
		parts, words = append(parts, s.begin(del, key)), append(words, "DEL", s.name(key))
	}
	last := parts[len(parts)-1]
	for i, c := range parts {
		c.Last = last.ID
		if i > 0 {
			c.After = []ref{parts[i-1].ID}
		}
	}
	s.change(last, words...)
	for _, c := range parts[:len(parts)-1] {
		c.Tries, c.Stuck = last.Tries, last.Stuck
		s.noteWritten(c)
		s.out.add(line{Call: c})
	}
}

func (s *session) writeAtomicRow() {
	for ; s.running(); time.Sleep(s.pause(4)) {
		s.writeTogether(rowOf(atomicRow, s.Index, 2+rand.IntN(8)), nil)
	}
}

// writeAtomically makes an atomic write that has dependencies, a rival and maybe a delete.
// Its keys are of one scope, as they must be.
func (t *task) writeAtomically() {
	sc, dels := t.anyScope(), t.held[:min(1, len(t.held))]
	if len(dels) > 0 {
		sc.Prefix, _ = splitKey(dels[0])
	}
	keys := sc.keys([]string{t.newKey(), anySharedKey(), t.newKey()})
	t.held = t.held[len(dels):]
	t.writeTogether(keys, dels)
	keys = append(keys, dels...)
	t.pass(keys...)
	t.read(get, keys...)
}
