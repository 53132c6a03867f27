package link

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBacklogWorkGivesWayToInput(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	var read atomic.Int64
	go func() {
		for one := make([]byte, 1); ; read.Add(1) {
			if _, err := r.Read(one); err != nil {
				return
			}
		}
	}()
	var m Mesh
	for sent := range int64(20) {
		must(w.Write([]byte{0}))
		for turns := 0; read.Load() <= sent; turns++ {
			if turns > 2 {
				t.Fatalf("input was left unread for %d slices", turns)
			}
			m.BacklogTurn(func() {
				for began := time.Now(); time.Since(began) <= m.turns.left; {
					continue
				}
			})
		}
	}
}

func TestABacklogInSmallBatchesIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches = 8
		for gap, want := range map[time.Duration]bool{burstGap / 2: true, 2 * burstGap: false} {
			var b burst
			backlog := false
			for range batches {
				backlog = b.add(backlogBytes / batches)
				b.rest()
				time.Sleep(gap)
			}
			if backlog != want {
				t.Errorf("batches %v apart are a backlog: %t", gap, backlog)
			}
		}
	})
}

func TestBacklogWorkRestsAfterALongTurn(t *testing.T) {
	const turn = 10 * time.Millisecond
	var m Mesh
	began := time.Now()
	m.BacklogTurn(func() { time.Sleep(turn) })
	if took := time.Since(began); took < 3*turn {
		t.Errorf("a turn of %v and its rest took %v", turn, took)
	}
}
