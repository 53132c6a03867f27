package link

import (
	"os"
	"sync"
	"time"
)

// bulk makes those who send or read a backlog give way to other work.
//
// Go looks at sockets only when no goroutine can run, or every 10 ms, and a
// reader with a backlog can always run. Five of them would keep clients and
// local peers waiting for 50 ms at each step. So they take turns, and after a
// slice of work the one whose turn it is waits for the poller, which wakes every
// reader that has input. That takes microseconds if none has.
type bulk struct {
	mu sync.Mutex // is held for a turn, and guards the rest
	// left is what remains of the slice.
	left time.Duration
	// A byte sent through this pipe is noticed by the poller alone.
	out, in *os.File
}

const (
	// bulkBytes is the input from which a reader has a backlog.
	bulkBytes = 32 << 10
	// A slice is as long as the other work took, so that neither starves.
	minSlice, maxSlice = 500 * time.Microsecond, 8 * time.Millisecond
)

// BulkTurn runs a step of work on a backlog when its turn comes. It is called
// without the Owner's lock.
func (m *Mesh) BulkTurn(work func()) {
	b := &m.bulk
	b.mu.Lock()
	defer b.mu.Unlock()
	began := time.Now()
	work()
	if b.left -= time.Since(began); b.left <= 0 {
		began = time.Now()
		b.awaitPoll()
		b.left = min(max(time.Since(began), minSlice), maxSlice)
	}
}

// awaitPoll does not wait if it has no pipe, which costs other work only time.
func (b *bulk) awaitPoll() {
	if b.out == nil {
		b.out, b.in, _ = os.Pipe()
	}
	raw, err := b.out.SyscallConn()
	if err != nil {
		return
	}
	var one [1]byte
	sent := 0
	_ = raw.Read(func(uintptr) (done bool) {
		if sent > 0 {
			return true
		}
		sent, _ = b.in.Write(one[:])
		return sent == 0
	})
	if sent > 0 {
		_, _ = b.out.Read(one[:])
	}
}
