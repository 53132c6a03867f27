package keep

import (
	"encoding/gob"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

type store struct {
	*mvcc.Store
	arena *slab.Arena
}

func newStore() *store {
	arena := testutil.Must(slab.NewShared())
	return &store{mvcc.New(arena), arena}
}

func (s *store) save() Memory {
	kept := node.Kept{Replicas: []replica.Kept{{Store: s.Keep()}}}
	kept.Arenas = []slab.Kept{testutil.Must(s.arena.Keep())}
	return testutil.Must(Save(&Note{Node: kept}, slab.Arenas{s.arena}))
}

func (s *store) restart(t testing.TB) {
	note, arenas, err := s.save().Load()
	testutil.NoError(t, err)
	s.arena = arenas[0]
	s.arena.Resume(&note.Node.Arenas[0])
	s.Store = mvcc.New(s.arena)
	s.Resume(&note.Node.Replicas[0].Store)
}

// change writes, marks, expires and purges keys of many sizes, alike for any store.
func (s *store) change(round int) {
	const keys = 20_000
	r, now := rand.New(rand.NewPCG(uint64(round), 0)), stamp.Time(1000*round)*stamp.Second
	noise := []byte(testutil.Noise(fmt.Sprint(round), 1<<16))
	for i := range keys {
		key, version := fmt.Append(nil, r.IntN(keys)), stamp.Version{Time: now + stamp.Time(i)}
		record := mvcc.Record{Version: version, Expires: (now + 1500*stamp.Second) * stamp.Time(r.IntN(2)), Value: noise[i:][:r.IntN(18_000)]}
		switch mark := (mvcc.Mark{Version: version}); r.IntN(100) {
		case 0:
			record = mark.Record()
		case 1:
			key = mark.CommitKey()
		}
		s.Put(key, record)
	}
	s.Limits = mvcc.Limits{Expired: now, Purge: now - 900*stamp.Second}
	reclaimer := mvcc.NewReclaimer(scratch.InMemory(), false)
	for more := true; more; {
		more = reclaimer.Reclaim([]*mvcc.Store{s.Store}, mvcc.Goal{TombstoneBytes: math.MaxInt64}).More
	}
}

func (s *store) totals() string {
	records := 0
	s.each(func([]byte, mvcc.Record) { records++ })
	return fmt.Sprintln(records, fmt.Sprint(s.Sizes()), fmt.Sprint(s.OpenWrites()), s.Expiring(), s.Forgot)
}

func (s *store) each(visit func(key []byte, r mvcc.Record)) {
	for cursor := s.Scan(0, visit); cursor != 0; {
		cursor = s.Scan(cursor, visit)
	}
}

func TestAStoreThatIsKeptGoesOnAsIfItHadNeverStopped(t *testing.T) {
	steady, kept := newStore(), newStore()
	defer func() { slab.Arenas{steady.arena, kept.arena}.Close() }()
	for round := 1; round <= 6; round++ {
		steady.change(round)
		kept.change(round)
		kept.arena.Loosen()()
		kept.restart(t)
		if want, got := steady.totals(), kept.totals(); got != want {
			t.Fatalf("round %d: the totals are %s; want %s", round, got, want)
		}
		steady.each(func(key []byte, want mvcc.Record) {
			if got, _ := kept.Find(keyspace.Hash(key), key, &mvcc.Everything); !reflect.DeepEqual(got, want) {
				t.Fatalf("round %d: key %q has version %v; want %v", round, key, got.Version, want.Version)
			}
		})
	}
	for kept.Clear(); !kept.arena.Packed(); {
		kept.arena.Compact(math.MaxInt32)
	}
	if left := kept.arena.Bytes(); left != 0 {
		t.Errorf("an empty store takes %d bytes", left)
	}
}

func TestMemoryThatCannotBeProvedIsFreed(t *testing.T) {
	for name, c := range map[string]struct {
		want  string
		spoil func(Memory) Memory
	}{
		"another layout": {"layout", func(m Memory) Memory {
			testutil.Must(m[0].Seek(0, 0))
			testutil.NoError(t, gob.NewEncoder(m[0]).Encode("another"))
			return m
		}},
		"half a note": {"missing", func(m Memory) Memory {
			testutil.NoError(t, m[0].Truncate(testutil.Must(m[0].Stat()).Size()-1))
			return m
		}},
		"no arena": {"missing", func(m Memory) Memory {
			m[1:].Close()
			return m[:1]
		}},
	} {
		m := c.spoil(newStore().save())
		if _, _, err := m.Load(); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %v", name, err)
		}
		for _, file := range m {
			if file.Close() == nil {
				t.Errorf("%s: a file stayed open", name)
			}
		}
	}
}

// BenchmarkHandover times the part of a restart that grows with the node, at about 200 B a key.
func BenchmarkHandover(b *testing.B) {
	for _, keys := range []int{5e6, 60e6} {
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			s, value := newStore(), make([]byte, 150)
			defer func() { s.arena.Close() }()
			for i := range keys {
				s.Put(fmt.Append(nil, "fare:", i), mvcc.Record{Version: stamp.Version{Time: 1}, Expires: 2, Value: value})
			}
			s.arena.Loosen()()
			for b.Loop() {
				s.restart(b)
			}
			b.ReportMetric(float64(s.arena.Bytes())/1e9, "GB")
		})
	}
}

// Only a replay finds the hints that such a node has taken for values.
func TestTheMemoryOf2ca5181aIsNotTakenOver(t *testing.T) {
	if Layout() == "f832f52080f74390" {
		t.Error("the layout is that of 2ca5181a")
	}
}
