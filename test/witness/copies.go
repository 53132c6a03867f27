package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// readCopies takes turns between reads at the nodes and reads through a Go client that keeps local copies.
// Those that the copies answer are recorded as any other, and so are held to the same promises.
func (s *session) readCopies() {
	node := pick(s.near)
	cache, err := client.Dial(context.Background(), client.Options{
		Addrs: []string{s.cluster.Nodes[node].Addr}, TLS: s.pool.TLS, Password: s.pool.Password, Timeout: nearWait, Local: client.Local{Prefixes: []string{s.name("s")}},
	})
	if err != nil {
		return // the other sessions record that
	}
	defer cache.Close()
	for s.tries = 2; s.running(); time.Sleep(time.Duration(rand.IntN(40)) * time.Millisecond) {
		keys := s.someSharedKeys()
		s.readCopy(cache, node, keys[:2]...)
		for _, key := range keys {
			s.readCopy(cache, node, key)
		}
		if rand.IntN(4) == 0 {
			s.write(set, keys[0])
			s.readCopy(cache, node, keys[0])
		}
		s.read(get, keys...)
		s.readCopy(cache, node, keys[0])
	}
}

func (s *session) readCopy(cache *client.Client, node int, keys ...string) {
	task, err := client.Import(s.tokenToSend())
	if err != nil {
		return
	}
	names := make([]string, len(keys))
	for i, key := range keys {
		names[i] = s.name(key)
	}
	hits, began := cache.Stats().LocalHits, s.now()
	values, err := cache.MGet(client.WithSession(context.Background(), task), names...)
	if err != nil || cache.Stats().LocalHits == hits {
		return
	}
	c := s.begin(get, keys...)
	c.Copied, c.Tries = true, []try{{Node: node, At: began, Took: s.now() - began}}
	reply := resp.Value{Kind: resp.Array, Elems: []resp.Value{{Kind: resp.Bulk, Text: []byte(task.Export())}}}
	for _, text := range values {
		v := resp.Value{Kind: resp.Bulk, Text: text}
		if text == nil {
			v.Kind = resp.Null
		}
		reply.Elems = append(reply.Elems, v)
	}
	s.conclude(c, len(keys), reply)
}

// noteCopies says how many of the causal reads were of local copies.
func (r *run) noteCopies() {
	copied := 0
	for _, e := range r.events {
		if e.Copied {
			copied += len(e.Got)
		}
	}
	r.note(causal, "%d of them from local copies", copied)
}
