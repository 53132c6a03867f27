package main

import (
	"fmt"
	"slices"
	"time"
)

// listFreshKeys writes keys and at once lists them. It never reads, so its writes
// wait for no other region, and a scan that omits one is a stale plain read.
// Outside a scope's regions, it must omit them all.
func (s *session) listFreshKeys(sc scope) {
	calls := int64(20)
	if s.roams {
		calls = 200 // each scope adds a scan of all the keys
	}
	for ; s.running(); time.Sleep(s.pause(calls)) {
		prefix := sc.key(s.newKey()) + ":"
		var writes []*Call
		for i := range 8 {
			w, _ := s.write(set, fmt.Sprint(prefix, i))
			writes = append(writes, w)
		}
		s.list(prefix, writes)
	}
}

// list records a whole scan as one plain read of the writes' keys, each of which
// must have no other write.
func (s *session) list(prefix string, writes []*Call) {
	c := &Call{ID: ref(s.next(&s.calls)), Session: s.id, Kind: listing, Plain: true}
	defer s.out.add(line{Call: c})
	// A pattern that began with a scope's prefix would be refused outside its regions.
	_, unscoped := splitKey(prefix)
	pattern := s.name(unscoped) + "*"
	if unscoped != prefix {
		pattern = "*" + pattern
	}
	names := s.scan(c, pattern)
	if !c.answered() {
		return
	}
	for _, w := range writes {
		got := miss
		if slices.Contains(names, s.name(w.Keys[0])) {
			got = w.ID
		}
		c.Keys, c.Got = append(c.Keys, w.Keys[0]), append(c.Got, got)
	}
}

// scan asks any node for each page, and notes every try in c.
func (s *session) scan(c *Call, pattern string) (names []string) {
	for cursor := "0"; ; {
		t, reply := s.try([]string{"SCAN", cursor, "MATCH", pattern, "COUNT", "1000"})
		if t.Outcome == "" && len(reply.Elems) != 2 {
			t.Outcome = malformed
		}
		c.Tries = append(c.Tries, t)
		if c.retryable() && s.running() {
			time.Sleep(20 * time.Millisecond)
			continue
		}
		if t.Outcome != "" {
			return nil
		}
		for _, name := range reply.Elems[1].Elems {
			names = append(names, string(name.Text))
		}
		cursor = string(reply.Elems[0].Text)
		if cursor == "0" {
			return names
		}
	}
}
