package faults

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/test/faults/history"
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

// An atomic write that names a key of a group that is out is refused. Whichever of its
// keys sorts first, those of other groups must stay readable and keep their values.
func TestARefusedAtomicWriteHarmsNoOtherGroup(t *testing.T) {
	r := start(t, 1, 6)
	const doomed = "m"
	holders := r.holders()
	group := holders(doomed)
	others := slices.DeleteFunc(slices.Clone(r.file.Nodes), func(n node) bool { return slices.Contains(group, n.Name) })
	spared := func(prefix string) []string {
		return slices.DeleteFunc(names(prefix, 40), func(key string) bool { return slices.Contains(holders(key), group[0]) })[:3]
	}
	keys := slices.Concat(spared("a"), spared("z"))
	writer := r.session(others...)
	writer.mustWrite(history.Set, keys...)
	want := writer.read(keys...)
	expect := func(when string, s *session) {
		if got := s.read(keys...); got == nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q: %v", when, got, want, s.last)
		}
	}

	for _, victim := range group[1:] {
		r.fault("kill", victim)
	}
	for _, key := range keys {
		s := r.session(others...)
		s.try(others[0], patience, []string{"WP.ATOMIC", "new", "ID", "*", "SET", key, "new", "SET", doomed, "new"})
		if s.last.outcome != "TIMEOUT" {
			t.Fatalf("want TIMEOUT: %v", s.last)
		}
	}
	expect("while the group is out", writer)
	// A new session is not owed the values at once, but may get nothing else than a miss.
	for _, n := range others {
		r.seenInTime(n.Name+" shows the values to a new session", func() bool {
			got := r.session(n).mustRead(keys...)
			for i, value := range got {
				if value != want[i] && value != history.Miss {
					t.Fatalf("while the group is out: got %q on %s, want %q", got, n.Name, want)
				}
			}
			return slices.Equal(got, want)
		})
	}

	r.fault("kill", group[0])
	for _, victim := range group {
		r.fault("wipe", victim)
	}
	r.waypoint("recover", "--dir", r.dir, "us-east", "--accept-loss")
	r.ready(group...)
	r.eventually("the group serves", func() bool { return r.session(others...).read(doomed) != nil })
	expect("after the recovery", writer)
	expect("after the recovery", r.session(others...))
}
