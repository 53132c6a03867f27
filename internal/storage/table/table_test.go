package table

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// noise is what values are cut from.
var noise = func() []byte {
	b := make([]byte, keyspace.MaxValueBytes+1024)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func mapped(tb testing.TB) *slab.Arena {
	a := slab.New()
	tb.Cleanup(a.Close)
	return a
}

// pair applies each change to a Table and to a map, and compares the answers.
type pair struct {
	t     *testing.T
	table *Table
	model map[string]Record
	// crafted says that the table has been given some of craftedKeys.
	crafted bool

	cursor uint64
	owed   map[string]bool // present since the running scan began, and not yet visited
	seen   map[string]bool
}

func newPair(t *testing.T, a *slab.Arena) *pair {
	return &pair{t: t, table: New(a), model: map[string]Record{}}
}

func same(a, b Record) bool {
	return a.Version == b.Version && a.Expires == b.Expires && a.Flags == b.Flags && a.Type == b.Type && bytes.Equal(a.Value, b.Value) && bytes.Equal(a.History, b.History)
}

func (p *pair) get(key string) {
	lookups := []Lookup{{Table: p.table, Hash: keyspace.Hash([]byte(key))}}
	Warm(lookups)
	WarmValues(lookups)
	got, found := p.table.Get(keyspace.Hash([]byte(key)), []byte(key))
	if want, has := p.model[key]; found != has || !same(got, want) || p.table.Len() != len(p.model) {
		p.t.Fatalf("Get(%q) = %v, %v with %d keys; want %v, %v with %d", key, got.Version, found, p.table.Len(), want.Version, has, len(p.model))
	}
}

func (p *pair) put(key string, r Record) {
	p.crafted = p.crafted || strings.HasPrefix(key, craftedPrefix)
	want, has := p.model[key]
	want.Value, want.History = nil, nil
	wins := !has || !r.Version.Less(want.Version)
	old, had, stored := p.table.Put(keyspace.Hash([]byte(key)), []byte(key), r)
	if had != has || stored != wins || !same(old, want) {
		p.t.Fatalf("Put(%q) = %v, %v, %v; want %v, %v, %v", key, old, had, stored, want, has, wins)
	}
	if wins {
		p.model[key] = r
	}
}

func (p *pair) delete(key string) {
	p.table.Delete(keyspace.Hash([]byte(key)), []byte(key))
	delete(p.model, key)
	delete(p.owed, key)
	if p.crafted {
		delete(p.seen, key) // it may come back at its second hash
	}
}

func (p *pair) clear() {
	if p.crafted {
		clear(p.seen)
	}
	p.table.Clear()
	clear(p.model)
	clear(p.owed)
}

// scan takes one step of a scan, starting a new one if none is running.
func (p *pair) scan() {
	if p.cursor == 0 {
		p.owed, p.seen = map[string]bool{}, map[string]bool{}
		for key := range p.model {
			p.owed[key] = true
		}
	}
	before := len(p.seen)
	p.cursor = p.table.Scan(p.cursor, func(key []byte, r Record) {
		want, has := p.model[string(key)]
		if !has || !same(r, want) || p.seen[string(key)] || uint64(tagOf(p.table.Locate(keyspace.Hash(key), key))) < p.cursor {
			p.t.Fatalf("Scan(%d) gave %q wrongly, or twice", p.cursor, key)
		}
		p.seen[string(key)] = true
		delete(p.owed, string(key))
	})
	if n := len(p.seen) - before; n > 2*scanKeys && !p.crafted {
		p.t.Fatalf("one Scan visited %d keys", n)
	}
	if p.cursor == 0 && len(p.owed) > 0 {
		p.t.Fatalf("the scan missed %d keys", len(p.owed))
	}
}

func (p *pair) checkAll() {
	for key := range p.model {
		p.get(key)
	}
	for p.scan(); p.cursor != 0; {
		p.scan()
	}
}

func randomRecord(rng *rand.Rand, maxValueBytes int) Record {
	r := Record{
		Version: stamp.Version{Time: stamp.Time(rng.IntN(8)-1) << 50, Rand: rng.Uint64N(2) * math.MaxUint64},
		Flags:   uint8(rng.IntN(MaxFlags + 1)),
		Type:    Type(rng.IntN(int(Types)) * rng.IntN(2)),
		History: noise[rng.IntN(1024):][:[]int{0, 3, 3, 3, 254, 255, MaxHistoryBytes}[rng.IntN(7)]],
		Value:   noise[rng.IntN(1024):][:rng.IntN(maxValueBytes+1)],
	}
	if rng.IntN(3) == 0 {
		r.Expires = stamp.Time(rng.Int64())
	}
	return r
}

// exercise runs phases of growth and shrinkage on tables that share an arena,
// and checks that clearing them gives every byte back.
func exercise(t *testing.T, a *slab.Arena, seed uint64, keys []string, steps, maxValueBytes int) {
	rng := rand.New(rand.NewPCG(seed, 0))
	pairs := []*pair{newPair(t, a), newPair(t, a)}
	for _, putShare := range []int{95, 50, 2, 90, 70} {
		valueBytes := rng.IntN(maxValueBytes)
		for range steps {
			p, key := pairs[rng.IntN(len(pairs))], keys[rng.IntN(len(keys))]
			switch n := rng.IntN(100); {
			case n < 1:
				a.Compact(rng.IntN(4096))
			case n < 4:
				p.scan()
			case n < 20:
				p.get(key)
			case rng.IntN(100) < putShare:
				p.put(key, randomRecord(rng, valueBytes))
			default:
				p.delete(key)
			}
		}
		for _, p := range pairs {
			p.checkAll()
		}
		pairs[0].clear()
	}
	pairs[1].clear()
	a.Compact(math.MaxInt)
	if a.Bytes() != 0 || !a.Packed() {
		t.Fatalf("%d bytes are left", a.Bytes())
	}
}

func plainKeys(n int) []string {
	keys := []string{""}
	for i := 1; i < n; i++ {
		keys = append(keys, "key:"+strconv.Itoa(i))
	}
	return keys
}

// collidingKeys returns keys that share their tags in pairs.
func collidingKeys() (keys []string) {
	first := map[tag]string{}
	for _, key := range plainKeys(200_000) {
		t := tagOf(keyspace.Hash([]byte(key)))
		if other, taken := first[t]; taken {
			keys = append(keys, other, key)
		}
		first[t] = key
	}
	return keys
}

func TestAgainstModel(t *testing.T) {
	for _, c := range []struct {
		name                        string
		keys                        []string
		seeds, steps, maxValueBytes int
	}{
		{"tiny", plainKeys(12), 20, 300, 40},
		{"splitting", plainKeys(8000), 1, 40_000, 300},
		{"colliding", collidingKeys(), 3, 3000, 100},
		{"crafted", craftedKeys(5000, 64), 2, 12_000, 100},
		{"large", plainKeys(40), 1, 200, 1 << 20},
	} {
		for seed := range uint64(c.seeds) {
			t.Run(fmt.Sprint(c.name, "/mapped/", seed), func(t *testing.T) {
				exercise(t, mapped(t), seed, c.keys, c.steps, c.maxValueBytes)
			})
			t.Run(fmt.Sprint(c.name, "/heap/", seed), func(t *testing.T) {
				exercise(t, slab.NewOnHeap(), seed+100, c.keys, c.steps, c.maxValueBytes)
			})
		}
	}
}

func TestLargestRecord(t *testing.T) {
	for _, a := range []*slab.Arena{mapped(t), slab.NewOnHeap()} {
		p := newPair(t, a)
		for i := range 5 {
			p.put(string(noise[i:][:keyspace.MaxKeyBytes]), Record{Expires: 1, Flags: MaxFlags, History: noise[:MaxHistoryBytes], Value: noise[i:][:keyspace.MaxValueBytes]})
		}
		p.checkAll()
	}
}

func TestPutOfValueFromGet(t *testing.T) {
	p, key := newPair(t, mapped(t)), []byte("fare")
	p.put("fare", Record{Value: noise[:2000]})
	for cut := 1; cut < 2000; cut++ {
		r, _ := p.table.Get(keyspace.Hash(key), key)
		r.Value, r.Expires = r.Value[1:], stamp.Time(cut%2)
		p.table.Put(keyspace.Hash(key), key, r)
		p.model["fare"] = Record{Value: noise[cut:2000], Expires: r.Expires}
		p.get("fare")
	}
}

// A state copy inserts in hash order, which crowds one end of each segment.
func TestCursorAndOrderCarryToAnotherTable(t *testing.T) {
	a := mapped(t)
	from, to := newPair(t, a), newPair(t, a)
	for _, key := range plainKeys(20_000) {
		from.put(key, Record{})
	}
	var order, mixed []string
	walk(from.table, from.table, &order)
	for _, key := range order {
		to.put(key, Record{})
	}
	to.checkAll()
	walk(from.table, to.table, &mixed)
	slices.Sort(order)
	slices.Sort(mixed)
	if len(order) != 20_000 || !slices.Equal(order, mixed) {
		t.Fatalf("one table gave %d keys, and two in turn %d", len(order), len(mixed))
	}
	if next := to.table.Scan(math.MaxUint64, nil); next != 0 {
		t.Fatalf("a cursor past the end gave %d", next)
	}
}

// walk scans a and b in turn with one cursor.
func walk(a, b *Table, keys *[]string) {
	visit := func(key []byte, _ Record) { *keys = append(*keys, string(key)) }
	for cursor := a.Scan(0, visit); cursor != 0; a, b = b, a {
		cursor = b.Scan(cursor, visit)
	}
}
