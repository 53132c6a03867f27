package mvcc

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
)

// BenchmarkReads times a key's lookup and the copy of its value, in a store of 700 MB. Half of the
// reads go to its first 1,400 keys, and one key in a thousand has an unsettled entry.
func BenchmarkReads(b *testing.B) {
	const fares, now = 2_000_000, stamp.Time(1e15)
	arena := slab.New()
	if slab.CanShare { // as a node's is
		arena = testutil.Must(slab.NewShared())
	}
	defer arena.Close()
	s, random := New(arena), rand.New(rand.NewPCG(1, 2))
	w := bookings{random: random, noise: make([]byte, 1500)}
	view := View{At: stamp.Vector{now}}
	s.Step(&stamp.Vector{now - 1})
	for fare := range fares {
		e := Entry{From: now - stamp.Second, Safe: now - stamp.Second, Coordinator: 1}
		if w.next(&e, e.From, fare); fare%1000 == 999 {
			e.Safe = now
		}
		take(s, &e)
		s.Settle(1)
	}
	keys := make([][]byte, 1<<20)
	for i := range keys {
		keys[i] = strconv.AppendInt([]byte("bench:0000000000000001:fare:"), int64(math.Pow(fares, random.Float64()))-1, 10)
	}
	for _, batch := range []int{1, 4, 16, 64} {
		b.Run(strconv.Itoa(batch), func(b *testing.B) {
			var reads Reads
			var room Entry
			var r Record
			hashes, out, at := make([]uint64, batch), make([]byte, 0, 1500), 0
			for ; b.Loop(); at = (at + batch) % len(keys) {
				for i, key := range keys[at:][:batch] {
					if hashes[i] = keyspace.Hash(key); batch > 1 {
						reads.Add(s, hashes[i])
					}
				}
				reads.Warm()
				for i, key := range keys[at:][:batch] {
					e := s.Show(hashes[i], key, &view, &r, &room)
					if out = append(out[:0], r.Value...); len(out) == 0 || e == nil && s.SettledPast(hashes[i], &r)[0] == 0 {
						b.Fatalf("%s is missing", key)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch), "ns/key")
		})
	}
}
