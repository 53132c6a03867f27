package heap

import (
	"runtime"
	"testing"
	"time"
)

var garbage []byte

func TestOnlyABusyProcessTouchesItsHeap(t *testing.T) {
	const size = 8 << 20
	done := make(chan struct{})
	onceBusy(size, func() { close(done) })
	collect := func() (ran bool) {
		runtime.GC()
		select {
		case <-done:
			return true
		case <-time.After(5 * time.Millisecond):
			return false
		}
	}
	for range 5 {
		if collect() {
			t.Fatal("an idle process counted as busy")
		}
	}
	for deadline := time.Now().Add(20 * time.Second); !collect(); garbage = make([]byte, size) {
		if time.Now().After(deadline) {
			t.Fatal("a busy process never counted as one")
		}
	}
	runtime.KeepAlive(garbage)
}
