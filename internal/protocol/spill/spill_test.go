package spill

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
)

// model is a Store beside a plain list of what it should hold.
type model struct {
	*rand.Rand
	t     *testing.T
	store Store
	held  []*mvcc.Entry
	now   stamp.Time
}

func (m *model) key() []byte { return fmt.Append(nil, "k", m.IntN(20)) }

// recent returns a time that is a little out of order.
func (m *model) recent() stamp.Time { return m.now - stamp.Time(m.IntN(50)) }

func (m *model) vector(back int) stamp.Vector {
	return stamp.Vector{1: m.recent() - stamp.Time(m.IntN(back)), 2: m.recent() - stamp.Time(m.IntN(back))}
}

func (m *model) add() {
	m.now++
	e := &mvcc.Entry{From: m.recent(), Deps: m.vector(50), Origin: stamp.Region(1 + m.IntN(2))}
	e.Safe, e.Version = e.From+1, stamp.Version{Time: m.recent(), Rand: m.Uint64()}
	e.Own(m.key(), bytes.Repeat([]byte{byte(m.now)}, []int{0, 100, 3000, 20000}[m.IntN(4)]))
	m.store.Add(e)
	m.held = append(m.held, e)
	if !m.store.Has(e) {
		m.t.Fatal("an entry that was just added is not there")
	}
}

// remove checks that an entry which the Store gave out was held, and is unchanged.
func (m *model) remove(from *[]*mvcc.Entry, e *mvcc.Entry) {
	i := slices.IndexFunc(*from, func(held *mvcc.Entry) bool {
		return held.Version == e.Version && Due(held) == Due(e) && bytes.Equal(held.Key, e.Key) && bytes.Equal(held.Value, e.Value)
	})
	if i < 0 {
		m.t.Fatalf("%s at %v is not held", e.Key, e.Version)
	}
	*from = slices.Delete(*from, i, i+1)
}

func (m *model) read() {
	key, view := m.key(), m.vector(300)
	var want, got stamp.Version
	until := stamp.Vector{1: m.now, 2: m.now}
	front := mvcc.New(nil)
	front.Spill = &m.store
	front.KeepHidden(keyspace.Hash(key), key, &mvcc.Record{}, &mvcc.View{At: view}, &until)
	for _, e := range m.held {
		shown := e.From <= view[e.Origin] && view.Covers(&e.Deps)
		if !shown && e.From <= until[e.Origin] && until.Covers(&e.Deps) || shown && !front.SpillMayShow(&mvcc.View{At: view}) {
			m.t.Fatalf("the view %v, good until %v, is wrong about %+v", view, until, Due(e))
		}
		if shown && bytes.Equal(e.Key, key) && want.Less(e.Version) {
			want = e.Version
		}
	}
	if e := m.store.Best(keyspace.Hash(key), key, &view, stamp.Version{}); e != nil {
		got = e.Version
	}
	hash := keyspace.Hash(key)
	listed := len(m.store.Keys(hash, hash)) == 1
	if m.store.Len() != len(m.held) || listed != slices.ContainsFunc(m.held, func(e *mvcc.Entry) bool { return e.Hash == hash }) {
		m.t.Fatalf("%d entries of %d are counted, and %s is listed: %t", m.store.Len(), len(m.held), key, listed)
	}
	if got != want {
		m.t.Fatalf("%s at %v is %v, not %v", key, view, got, want)
	}
}

func (m *model) recall(view stamp.Vector, from stamp.Version) {
	hash := keyspace.Hash(m.key())
	wanted := func(e *mvcc.Entry) bool {
		return e.Hash == hash && e.From <= view[e.Origin] && view.Covers(&e.Deps) && !e.Version.Less(from)
	}
	for _, e := range m.store.Recall(hash, &view, from) {
		if m.remove(&m.held, e); !wanted(e) {
			m.t.Fatalf("%s at %v came back for the view %v, from %v", e.Key, e.Version, view, from)
		}
	}
	if slices.ContainsFunc(m.held, wanted) {
		m.t.Fatalf("an entry stayed that the view %v shows, from %v", view, from)
	}
}

func (m *model) popAll(horizon stamp.Vector) {
	for e := m.store.Pop(&horizon); e != nil; e = m.store.Pop(&horizon) {
		if due := Due(e); !horizon.Covers(&due) {
			m.t.Fatalf("an entry due at %v came out at %v", due, horizon)
		}
		m.remove(&m.held, e)
	}
}

func TestStoreAgreesWithAList(t *testing.T) {
	for seed := range uint64(10) {
		space := scratch.InMemory()
		m := &model{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, store: New(space, new(Buffers)), now: 1000}
		for range 3000 {
			switch n := m.IntN(100); {
			case n < 50:
				m.add()
				m.store.Shed(int64(seed) * 5 * indexBytes) // from none of the offsets in memory to all
			case n < 94:
				m.read()
			case n < 96:
				m.recall(mvcc.Everything.At, stamp.Version{})
			case n < 98:
				m.recall(m.vector(300), stamp.Version{Time: m.now - stamp.Time(m.IntN(1000))})
			default:
				m.popAll(m.vector(300))
				m.store.Trim()
			}
		}
		m.popAll(mvcc.Everything.At)
		m.store.Trim()
		if memory, disk := m.store.Bytes(); len(m.held) > 0 || !m.store.Empty() || memory+disk+space.Bytes() != 0 {
			t.Fatalf("at the end, %d entries are missing, and %d+%d+%d bytes in use", len(m.held), memory, disk, space.Bytes())
		}
	}
}

func TestWalkOutlivesPopsButNotClear(t *testing.T) {
	space := scratch.InMemory()
	m := &model{Rand: rand.New(rand.NewPCG(1, 0)), t: t, store: New(space, new(Buffers)), now: 1000}
	for range 100 {
		m.add()
	}
	walk, cleared, unseen := m.store.Walk(0xff), m.store.Walk(0xff), slices.Clone(m.held)
	m.popAll(mvcc.Everything.At)
	m.add()
	for e := walk.Next(); e != nil; e = walk.Next() {
		m.remove(&unseen, e)
	}
	if len(unseen) > 0 {
		t.Errorf("the walk missed %d entries", len(unseen))
	}
	m.store.Clear()
	if cleared.Next() != nil || !cleared.Done() || space.Bytes() != 0 {
		t.Error("Clear left something")
	}
}

func TestEntriesStayInMemoryWhileTheDiskFails(t *testing.T) {
	space, err := scratch.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	space.Close()
	m := &model{Rand: rand.New(rand.NewPCG(1, 0)), t: t, store: New(space, new(Buffers)), now: 1000}
	for range 100 {
		m.add()
		m.read()
	}
	if memory, disk := m.store.Bytes(); memory < disk {
		t.Errorf("%d bytes are in memory, and only %d are counted", disk, memory)
	}
	m.popAll(mvcc.Everything.At)
	if len(m.held) > 0 {
		t.Errorf("%d entries were lost", len(m.held))
	}
}

func TestTheIndexKeepsToItsBudget(t *testing.T) {
	const keys, budget = 50_000, 64 << 10
	space := scratch.InMemory()
	store := New(space, new(Buffers))
	key := func(i int) []byte { return fmt.Append(nil, "hold:", i) }
	for i := range keys {
		e := &mvcc.Entry{From: 1, Safe: 1, Origin: 1, Record: mvcc.Record{Version: stamp.Version{Time: stamp.Time(i + 1)}, Flags: mvcc.Dead}}
		e.Own(key(i), nil)
		store.Add(e)
		store.Shed(budget)
	}
	if memory, _ := store.Bytes(); memory > budget+2*scratch.PageBytes {
		t.Errorf("%d keys take %d bytes of memory", keys, memory)
	}
	for i := 0; i < keys; i += 97 {
		if store.Best(keyspace.Hash(key(i)), key(i), &mvcc.Everything.At, stamp.Version{}) == nil {
			t.Fatalf("%s is not found", key(i))
		}
	}
	const middle = 1 << 63
	if listed := len(store.Keys(0, middle-1)) + len(store.Keys(middle, math.MaxUint64)); listed != keys {
		t.Errorf("%d keys of %d are listed", listed, keys)
	}
	if store.Clear(); space.Bytes() != 0 {
		t.Errorf("Clear left %d bytes on disk", space.Bytes())
	}
}

func TestANewKeySeldomSearchesTheDisk(t *testing.T) {
	const keys, budget = 50_000, 256 << 10
	space := scratch.InMemory()
	store := New(space, new(Buffers))
	entry := func(i stamp.Time) *mvcc.Entry {
		e := &mvcc.Entry{From: i + 1, Safe: i + 1, Origin: 1, Record: mvcc.Record{Version: stamp.Version{Time: i + 1}}}
		e.Own(fmt.Append(nil, i), nil)
		return e
	}
	for i := range stamp.Time(keys) {
		store.Add(entry(i))
		store.Shed(budget)
	}
	searched := 0
	for i := range stamp.Time(keys) {
		before := space.BytesRead()
		if store.Has(entry(keys + i)); space.BytesRead() > before {
			searched++
		}
		if !store.Has(entry(i)) {
			t.Fatalf("key %d is missing", i)
		}
	}
	if searched > keys/20 {
		t.Errorf("%d of %d searched the disk", searched, keys)
	}
}
