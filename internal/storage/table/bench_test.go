package table

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

const (
	benchKeyBytes   = 30
	benchValueBytes = 100
	// allowedOverhead is the target for resident bytes beyond key and value.
	allowedOverhead = 40
)

// node is a set of tables in one arena, holding numbered keys.
type node struct {
	arena  *slab.Arena
	tables []*Table
	key    [benchKeyBytes]byte
}

func newNode(tb testing.TB, tables int) *node {
	n := &node{arena: mapped(tb)}
	for range tables {
		n.tables = append(n.tables, New(n.arena))
	}
	return n
}

func (n *node) locate(i int) (t *Table, hash uint64, key []byte) {
	binary.LittleEndian.PutUint64(n.key[:], uint64(i))
	return n.tables[i&(len(n.tables)-1)], keyspace.Hash(n.key[:]), n.key[:]
}

func (n *node) put(i, valueBytes int) {
	t, hash, key := n.locate(i)
	t.Put(hash, key, Record{Value: noise[:valueBytes]})
}

func (n *node) get(i int) (Record, bool) {
	t, hash, key := n.locate(i)
	return t.Get(hash, key)
}

func (n *node) load(keys int) *node {
	for i := range keys {
		n.put(i, benchValueBytes)
	}
	return n
}

// processBytes returns the resident memory that Linux reports for the process.
func processBytes(b *testing.B) (bytes int64) {
	debug.FreeOSMemory()
	statm, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		b.Skip(err)
	}
	if _, err := fmt.Sscan(string(statm), new(int64), &bytes); err != nil {
		b.Fatal(err)
	}
	return bytes * int64(os.Getpagesize())
}

// BenchmarkGrowth loads keys without calling Compact. The peak is the worst
// overhead at any point from the given size to twice that, which covers a whole
// cycle of the index's growth.
func BenchmarkGrowth(b *testing.B) {
	for _, keys := range []int{1e6, 1e7} {
		for _, tables := range []int{1, 256} {
			b.Run(fmt.Sprintf("keys=%d/tables=%d", keys, tables), func(b *testing.B) {
				took := slices.Repeat([]time.Duration{1}, keys)
				for b.Loop() {
					before := processBytes(b)
					n := newNode(b, tables).load(keys)
					overhead := func(bytes int64, keys int) float64 {
						return float64(bytes)/float64(keys) - benchKeyBytes - benchValueBytes
					}
					b.ReportMetric(overhead(processBytes(b)-before, keys), "process-B/key")
					b.ReportMetric(overhead(n.arena.Bytes(), keys), "counted-B/key")
					peak := 0.0
					for i := range keys {
						start := time.Now()
						n.put(keys+i, benchValueBytes)
						took[i] = time.Since(start)
						peak = max(peak, overhead(n.arena.Bytes(), keys+i+1))
					}
					b.ReportMetric(peak, "peak-B/key")
					n.arena.Close()
				}
				slices.Sort(took)
				b.ReportMetric(float64(took[keys/2]), "p50-ns")
				b.ReportMetric(float64(took[keys-keys/10_000]), "p99.99-ns")
				b.ReportMetric(float64(took[keys-1]), "max-ns")
			})
		}
	}
}

// shiftSizes overwrites random keys through phases of different value sizes,
// never calling Compact. It returns the worst ratio of resident memory to the
// keys and values plus allowedOverhead each.
func shiftSizes(n *node, keys, writesPerPhase int) (worst float64) {
	rng := rand.New(rand.NewPCG(1, 1))
	sizes := slices.Repeat([]int32{benchValueBytes}, keys)
	allowed := keys * (benchKeyBytes + benchValueBytes + allowedOverhead)
	for _, phase := range []struct{ least, most int }{{10, 200}, {500, 2500}, {100, 100}, {0, 4000}, {60, 140}, {300, 300}} {
		for range writesPerPhase {
			i, size := rng.IntN(keys), phase.least+rng.IntN(phase.most-phase.least+1)
			n.put(i, size)
			allowed += size - int(sizes[i])
			sizes[i] = int32(size)
			worst = max(worst, float64(n.arena.Bytes())/float64(allowed))
		}
	}
	return worst
}

func TestShiftingSizesStayPacked(t *testing.T) {
	const keys = 50_000
	if worst := shiftSizes(newNode(t, 4).load(keys), keys, 2*keys); worst > 1.2 {
		t.Fatalf("resident memory reached %.2f times the target", worst)
	}
}

func TestLargeValuesAmongSmallStayPacked(t *testing.T) {
	const keys, largeKeys = 50_000, 20
	n, rng := newNode(t, 4).load(keys), rand.New(rand.NewPCG(1, 1))
	var large [largeKeys]int
	allowed := keys * (benchKeyBytes + benchValueBytes + allowedOverhead)
	for range 500 {
		for range 100 {
			n.put(rng.IntN(keys), rng.IntN(2*benchValueBytes))
		}
		i, size := rng.IntN(largeKeys), rng.IntN(1<<20)
		n.put(keys+i, size)
		allowed, large[i] = allowed+size-large[i], size
		if ratio := float64(n.arena.Bytes()) / float64(allowed); ratio > 1.2 {
			t.Fatalf("resident memory reached %.2f times the target", ratio)
		}
	}
}

func BenchmarkShiftingSizes(b *testing.B) {
	const keys = 1e6
	before := processBytes(b)
	n := newNode(b, 16).load(keys)
	for b.Loop() {
		b.ReportMetric(shiftSizes(n, keys, 6*keys), "worst-ratio")
	}
	b.ReportMetric(float64(processBytes(b)-before)/float64(n.arena.Bytes()), "process/counted")
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*36*keys), "ns/put")
}

// BenchmarkUniform times operations on uniformly random keys, hashing included.
func BenchmarkUniform(b *testing.B) {
	for _, keys := range []int{1e4, 1e6, 1e7} {
		n, rng := newNode(b, 16).load(keys), rand.New(rand.NewPCG(1, 1))
		run := func(name string, op func(i int) (ok bool)) {
			b.Run(fmt.Sprintf("keys=%d/%s", keys, name), func(b *testing.B) {
				for b.Loop() {
					if !op(rng.IntN(keys)) {
						b.Fatal("wrong answer")
					}
				}
			})
		}
		hit := func(i int) bool {
			r, found := n.get(i)
			return found && r.Value[benchValueBytes-1] == noise[benchValueBytes-1]
		}
		run("hit", hit)
		for _, size := range []int{4, 32} {
			var batch []int
			var lookups []Lookup
			run(fmt.Sprint("hit-warmed-", size), func(i int) bool {
				t, hash, _ := n.locate(i)
				batch, lookups = append(batch, i), append(lookups, Lookup{Table: t, Hash: hash})
				if len(batch) < size {
					return true
				}
				Warm(lookups)
				wrong := slices.ContainsFunc(batch, func(i int) bool { return !hit(i) })
				batch, lookups = batch[:0], lookups[:0]
				return !wrong
			})
		}
		run("miss", func(i int) bool { _, found := n.get(keys + i); return !found })
		run("overwrite", func(i int) bool { n.put(i, benchValueBytes); return true })
		run("resize", func(i int) bool { n.put(i, 10+rng.IntN(190)); return true })
		n.arena.Close()
	}
}

// BenchmarkOnHeap is what one simulated node costs.
func BenchmarkOnHeap(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		n := node{arena: slab.NewOnHeap()}
		n.tables = []*Table{New(n.arena)}
		for i := range 8 {
			n.put(i, 8)
		}
	}
}
