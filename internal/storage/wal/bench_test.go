package wal

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkAppend appends while another goroutine syncs every 100 ms and
// compacts every 256 MB.
func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{300, 4000, 64_000, 4 << 20} {
		b.Run(fmt.Sprint("bytes=", size), func(b *testing.B) {
			r, batch := newRig(b), make([]byte, size)
			var done atomic.Bool
			var wg sync.WaitGroup
			wg.Go(func() {
				for ; !done.Load(); time.Sleep(100 * time.Millisecond) {
					err := r.Sync()
					if err == nil && r.Bytes() > 256<<20 {
						var mark uint64
						if mark, err = r.Rotate(); err == nil {
							err = r.DropBefore(mark)
						}
					}
					if err != nil {
						b.Error(err)
					}
				}
			})
			b.SetBytes(int64(size))
			var took []time.Duration
			for b.Loop() {
				start := time.Now()
				if err := r.Append(batch); err != nil {
					b.Error(err)
				}
				took = append(took, time.Since(start))
			}
			done.Store(true)
			wg.Wait()
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2]), "p50-ns")
			b.ReportMetric(float64(took[len(took)*999/1000]), "p99.9-ns")
			b.ReportMetric(float64(took[len(took)-1]), "max-ns")
		})
	}
}

func BenchmarkAppendAndSync(b *testing.B) {
	r, batch := newRig(b), make([]byte, 3000)
	for b.Loop() {
		r.must(r.Append(batch))
		r.must(r.Sync())
	}
}

func BenchmarkRotate(b *testing.B) {
	r := newRig(b)
	for b.Loop() {
		mark := r.rotate()
		b.StopTimer()
		r.must(r.DropBefore(mark))
		b.StartTimer()
	}
}

// BenchmarkReplay reads from the page cache, as after the death of a process.
func BenchmarkReplay(b *testing.B) {
	r, batch := newRig(b), make([]byte, 4000)
	for r.Bytes() < 256<<20 {
		r.must(r.Append(batch))
	}
	r.must(r.Close())
	b.SetBytes(r.Bytes())
	for b.Loop() {
		j, _, err := r.open(r.journal, Replayer{Foresee: ignore, Replay: func([]byte) error { return nil }})
		r.must(err)
		r.must(j.Close())
	}
}
