package socket

import (
	"os"
	"runtime"
	"testing"
)

func TestAwaitLetsInAReaderThatHasInput(t *testing.T) {
	// With a second processor, the reader would be woken anyway.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	defer in.Close()
	read := make(chan struct{}, 1)
	go func() {
		for one := make([]byte, 1); ; read <- struct{}{} {
			if _, err := out.Read(one); err != nil {
				return
			}
		}
	}()
	const rounds = 1000
	var poller Poller
	missed := 0
	for range rounds {
		if _, err := in.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		poller.Await()
		runtime.Gosched()
		if len(read) == 0 {
			missed++
		}
		<-read
	}
	// The scheduler now and then runs a goroutine that has yielded out of turn.
	if missed > rounds/10 {
		t.Errorf("the reader was left waiting in %d of %d rounds", missed, rounds)
	}
}
