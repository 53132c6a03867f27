package trunk

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestOtherInputIsReadBeforeALongLineOfLanesHasPassed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	defer in.Close()
	var line readLine
	var read atomic.Bool
	var all sync.WaitGroup
	all.Go(func() {
		_, err := out.Read(make([]byte, 1))
		read.Store(err == nil)
	})
	line.poller.Await() // so that the reader waits
	if _, err := in.Write([]byte{0}); err != nil {
		t.Fatal(err)
	}
	// Nothing here blocks but the line, and each of its runs is given up at once.
	for i := 0; i < 20*lanesInARow && !read.Load(); i++ {
		line.movesUntil = line.movesUntil.Add(-2 * longestRun)
		line.await()
	}
	if !read.Load() {
		t.Error("the reader was kept waiting")
	}
	all.Wait()
}
