package mvcc

import (
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
	"github.com/waypoint-cache/waypoint/internal/storage/scratch"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// The shape of the booking workload at its peak, for one of 600 nodes.
const (
	copyShards, copyRegions = 4, 6
	copyTick, copyStep      = 4 * stamp.Millisecond, 24 * stamp.Millisecond
	// Each region sends each shard copyFrame entries in every third tick, which makes 12,000 a second.
	copyFrame = 6
	// copyLag is how long after its arrival an entry is due.
	copyLag = 120 * stamp.Millisecond
	// Carts and holds end sooner than the workload's, so that as many end as begin while the benchmark runs.
	copyTTL, copyPurgeLag = 6 * stamp.Second, 3 * stamp.Second
)

// bookings makes up one shard's writes.
type bookings struct {
	random       *rand.Rand
	fares, begun int
	key, noise   []byte
}

// next overwrites a fare, or a trend of which a few get most writes, or it writes or deletes a recent booking's cart or hold.
func (w *bookings) next(e *Entry, now stamp.Time, fare int) {
	name, n, recent := "bench:0000000000000001:fare:", fare, max(w.begun-w.random.IntN(100), 0)
	factor := [...]int{1, 1, 1, 1, 1, 1, 4, 4, 4, 10}[w.random.IntN(10)]
	e.Record = Record{Version: stamp.Version{Time: now - 200, Rand: w.random.Uint64()}, Value: w.noise[:factor*(50+w.random.IntN(100))]}
	switch p := w.random.IntN(100); {
	case fare >= 0:
	case p < 55:
		n = w.random.IntN(w.fares)
	case p < 70:
		name, n = "bench:0000000000000001:trend:", int(math.Pow(float64(w.fares/10), w.random.Float64()))
	case p < 77:
		w.begun++
		name, n, e.Expires = "bench:00000001:cart:", w.begun, now+copyTTL
	case p < 85:
		name, n, e.Expires = "bench:00000001:cart:", recent, now+copyTTL
	case p < 93:
		name, n, e.Expires = "bench:00000001:hold1:", w.begun, now+copyTTL
	default:
		name, n = "bench:00000001:hold1:", recent
		e.Flags, e.Value, e.Expires = Dead, nil, now
	}
	w.key = strconv.AppendInt(append(w.key[:0], name...), int64(n), 10)
	e.Key = w.key
}

// copyTaker is what a benchmark does with a shard's entries.
type copyTaker interface {
	take(origin stamp.Region, frame []Raw)
	settle(horizon *stamp.Vector, budget int)
	store() *Store
}

// byRaw takes them on the short path, and byEntry makes an Entry of each.
type (
	byRaw   struct{ *Store }
	byEntry struct{ byRaw }
)

func (s byRaw) take(origin stamp.Region, frame []Raw) {
	var hashes [copyFrame]uint64
	s.ExpectFrom(origin)
	for j := range stamp.LogsPerRegion {
		s.ExpectLog(origin, j)
	}
	for i, r := range frame {
		hashes[i] = keyspace.Hash(r.Key())
		s.ExpectKey(hashes[i])
	}
	for i, r := range frame {
		s.Take(r, hashes[i])
	}
}

func (s byEntry) take(origin stamp.Region, frame []Raw) {
	s.ExpectFrom(origin)
	for j := range stamp.LogsPerRegion {
		s.ExpectLog(origin, j)
	}
	entries := make([]Entry, len(frame))
	for i, r := range frame {
		r.Decode(&entries[i])
		s.ExpectKey(entries[i].Hash)
	}
	for i := range entries {
		s.Add(&entries[i])
	}
}

func (s byRaw) settle(horizon *stamp.Vector, budget int) {
	s.Step(horizon)
	s.Settle(budget)
}

func (s byRaw) store() *Store { return s.Store }

// floor is the least that a store can do: it reads a slot and the old version, and copies the entry to the
// last block of its size that was freed. It has no history, no index of what is unsettled, no expiry and no compaction.
type floor struct {
	slots []uint64 // a hash's high half, and the block's line
	*floorArena
}

type floorArena struct {
	memory []byte
	used   int
	free   [64][]uint32
}

func (f floor) take(_ stamp.Region, frame []Raw) {
	const line = 64
	var hashes [copyFrame]uint64
	var slots [copyFrame]*uint64
	var blocks [copyFrame]int
	for i, r := range frame {
		hashes[i] = keyspace.Hash(r.Key())
		prefetch.Value(&f.slots[hashes[i]%uint64(len(f.slots))])
		lines := (len(r) + line - 1) / line
		if free := f.free[lines]; len(free) > 0 {
			blocks[i], f.free[lines] = int(free[len(free)-1]), free[:len(free)-1]
		} else {
			blocks[i], f.used = f.used+1, f.used+lines
		}
		prefetch.Slice(f.memory[blocks[i]*line:][:len(r)])
	}
	for i := range frame {
		for at := hashes[i]; slots[i] == nil; at++ {
			if slot := &f.slots[at%uint64(len(f.slots))]; *slot == 0 || *slot>>32 == hashes[i]>>32 {
				slots[i] = slot
			}
		}
		prefetch.Slice(f.memory[int(uint32(*slots[i]))*line:][:2*line])
	}
	for i, r := range frame {
		copy(f.memory[blocks[i]*line:], r)
		if at := uint32(*slots[i]); at != 0 {
			if old := FirstRaw(f.memory[int(at)*line:]); string(old.Key()) == string(r.Key()) {
				lines := (len(old) + line - 1) / line
				f.free[lines] = append(f.free[lines], at)
			}
		}
		*slots[i] = hashes[i]>>32<<32 | uint64(blocks[i])
	}
}

func (floor) settle(*stamp.Vector, int) {}

func (floor) store() *Store { return nil }

// BenchmarkCopies times what the stores of ten nodes on one core do for each copy of a write, from its
// arrival until it has settled. They hold about 800 MB, and other work empties the nearest caches between ticks.
func BenchmarkCopies(b *testing.B) {
	stores := func(as func(*Store) copyTaker) func() []copyTaker {
		return func() (shards []copyTaker) {
			arena := slab.New()
			if slab.CanShare { // as a node's is
				arena = testutil.Must(slab.NewShared())
			}
			b.Cleanup(arena.Close)
			arena.Lend(math.MaxInt64) // as a node with room does
			for range copyShards {
				shards = append(shards, as(New(arena)))
			}
			return shards
		}
	}
	b.Run("raw", func(b *testing.B) { benchmarkCopies(b, stores(func(s *Store) copyTaker { return byRaw{s} })) })
	b.Run("entry", func(b *testing.B) { benchmarkCopies(b, stores(func(s *Store) copyTaker { return byEntry{byRaw{s}} })) })
	b.Run("floor", func(b *testing.B) {
		benchmarkCopies(b, func() (shards []copyTaker) {
			arena := &floorArena{memory: testutil.Must(unix.Mmap(-1, 0, 1<<30, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))}
			b.Cleanup(func() { _ = unix.Munmap(arena.memory) })
			for range copyShards {
				shards = append(shards, floor{make([]uint64, 1<<18), arena})
			}
			return shards
		})
	})
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}

func benchmarkCopies(b *testing.B, newNode func() []copyTaker) {
	const nodes, fares = 10, 50_000
	runtime.LockOSThread()
	var shards []copyTaker
	for range nodes {
		shards = append(shards, newNode()...)
	}
	random, noise, other := rand.New(rand.NewPCG(1, 2)), []byte(testutil.Noise("", 1500)), make([]byte, 2<<20)
	writes, logs, now := make([]bookings, len(shards)), make([][]byte, len(shards)), stamp.Time(1e15)
	frameOf := func(frame []Raw, shard int, origin stamp.Region, fare int) []Raw {
		for i := range copyFrame {
			from := now - 100*stamp.Millisecond + stamp.Time(i)
			e := Entry{From: from, Safe: from, Origin: origin, Coordinator: uint8(1 + i/2), Seq: uint64(from)}
			for r := range copyRegions {
				e.Deps[r] = from - 20*stamp.Millisecond - stamp.Time(random.IntN(200_000))
			}
			if writes[shard].next(&e, from-stamp.Time(origin)*5*stamp.Millisecond, fare); fare >= 0 {
				fare++
			}
			if log := logs[shard]; cap(log)-len(log) < RawBytes(&e) {
				logs[shard] = make([]byte, 0, 16<<10)
			}
			start := len(logs[shard])
			logs[shard] = AppendRaw(logs[shard], &e)
			frame = append(frame, logs[shard][start:])
		}
		return frame
	}
	for i, shard := range shards {
		writes[i] = bookings{random: random, fares: fares, noise: noise}
		for fare := 0; fare < fares; fare += copyFrame {
			shard.take(0, frameOf(nil, i, 0, fare))
			shard.settle(&stamp.Vector{now, now, now, now, now, now}, copyFrame)
		}
	}
	now += 20 * stamp.Second
	var taking, settling, reclaiming time.Duration
	stores, reclaimer := make([]*Store, 0, copyShards), NewReclaimer(scratch.InMemory(), false)
	var frames []Raw
	tick := func() {
		now += copyTick
		first, horizon := stamp.Region(now/copyTick%3), now/copyStep*copyStep-100*stamp.Millisecond-copyLag
		for node := range nodes {
			for i := node * len(other) / nodes; i < (node+1)*len(other)/nodes; i += 64 {
				other[i]++
			}
			frames = frames[:0]
			for i := range 2 * copyShards {
				frames = frameOf(frames, node*copyShards+i/2, first+3*stamp.Region(i%2), -1)
			}
			began := time.Now()
			for i := range 2 * copyShards {
				shards[node*copyShards+i/2].take(first+3*stamp.Region(i%2), frames[i*copyFrame:][:copyFrame])
			}
			taken := time.Now()
			for _, shard := range shards[node*copyShards:][:copyShards] {
				shard.settle(&stamp.Vector{horizon, horizon, horizon, horizon, horizon, horizon}, 32)
			}
			settled := time.Now()
			stores = stores[:0]
			for _, shard := range shards[node*copyShards:][:copyShards] {
				if s := shard.store(); s != nil {
					s.Limits, stores = Limits{Expired: horizon, Purge: horizon - copyPurgeLag}, append(stores, s)
				}
			}
			reclaimer.Reclaim(stores, Goal{TombstoneBytes: math.MaxInt64})
			taking, settling, reclaiming = taking+taken.Sub(began), settling+settled.Sub(taken), reclaiming+time.Since(settled)
		}
	}
	for range (copyTTL + copyPurgeLag + stamp.Second) / copyTick {
		tick()
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	taking, settling, reclaiming = 0, 0, 0
	began, worked := time.Now(), threadTime()
	for b.Loop() {
		tick()
	}
	copies := float64(b.N * len(shards) * 2 * copyFrame)
	onCore := float64(threadTime()-worked) / float64(time.Since(began))
	runtime.ReadMemStats(&after)
	b.ReportMetric(onCore*float64(taking)/copies, "take-ns/copy")
	b.ReportMetric(onCore*float64(settling)/copies, "settle-ns/copy")
	b.ReportMetric(onCore*float64(reclaiming)/copies, "then-reclaim-ns/copy")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/copies, "allocs/copy")
}
