package faults

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/resp"
	"github.com/waypoint-cache/waypoint/test/rawresp"
)

// Writers in two regions give the same keys one value at a time, while nodes die and
// pause and the regions are cut apart. Every snapshot must show one value.
func TestNoSnapshotShowsPartOfAnAtomicWrite(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 6)
	keys := []string{"fare", "hold", "seat", "cart", "a", "b"}
	var stop atomic.Bool
	var written, read atomic.Int64
	write := func(s *session) {
		value, words := r.unique("v"), []string{"WP.ATOMIC", s.token, "ID", rawresp.NewID(0)}
		for _, key := range keys {
			words = append(words, "SET", key, value)
		}
		if reply, ok := s.call(words...); ok {
			s.token = string(reply.Text)
			written.Add(1)
		}
	}
	snapshot := func(s *session) {
		reply, ok := s.call(slices.Concat([]string{"WP.MGET"}, keys, []string{s.token})...)
		if !ok {
			return
		}
		values := reply.Elems[1:]
		if slices.ContainsFunc(values, func(v resp.Value) bool { return string(v.Text) != string(values[0].Text) }) {
			t.Errorf("a snapshot shows part of a write: %s", fmt.Sprint(values))
		}
		if s.token = string(reply.Elems[0].Text); len(s.token) > 171 {
			t.Errorf("a token has %d characters", len(s.token))
		}
		read.Add(1)
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop.Store(true)
	for _, region := range r.file.Regions() {
		for i := range 4 {
			s := r.session(r.nodesIn(region)...)
			clients.Go(func() {
				for !stop.Load() {
					if i < 2 {
						write(s)
					}
					snapshot(s)
				}
			})
		}
	}
	for _, fault := range [][]string{
		{"kill", "us-east-1"}, {"restart", "us-east-1"}, {"pause", "us-west-2"}, {"resume", "us-west-2"}, {"cut", "us-west"}, {"heal"},
	} {
		r.fault(fault...)
		writes, reads := written.Load(), read.Load()
		r.eventually("writes and reads go on", func() bool { return written.Load() > writes+300 && read.Load() > reads+600 })
	}
	t.Logf("%d atomic writes, %d snapshots", written.Load(), read.Load())
}
