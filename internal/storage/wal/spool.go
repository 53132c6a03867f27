package wal

import (
	"errors"
	"os"
	"sync"
)

// drainBytes is how much gathers before it is written in the background.
const drainBytes = 256 << 10

// spool is a segment that is being written, behind a ring in shared memory.
//
// A write to a file can wait for the disk even though it goes to the page cache,
// and the caller holds the node's lock. The ring outlives the process just as the
// page cache does, so Write only copies, and waits only when the ring is full.
//
// Write must not be called concurrently with itself or Close.
type spool struct {
	file *os.File
	ring ring
	// wake has the background goroutine drain, and closing it ends that.
	wake    chan struct{}
	drainer sync.WaitGroup

	mu  sync.Mutex // held while draining
	err error      // once set, the answer to every drain
}

func (j *Journal) newSpool(f *os.File, number uint64) (*spool, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	s := &spool{file: f, wake: make(chan struct{}, 1)}
	if s.ring, err = j.machine.newRing(j.dir.Name(), j.id, number, uint64(info.Size())); err != nil {
		return nil, err
	}
	s.drainer.Go(func() {
		for range s.wake {
			_ = s.Drain() // an error stays, for Sync or Write to return
		}
	})
	return s, nil
}

func (s *spool) Write(p []byte) (int, error) {
	n := s.ring.put(p)
	for ; n < len(p); n += s.ring.put(p[n:]) {
		if err := s.Drain(); err != nil {
			return n, err
		}
	}
	if s.ring.held() >= drainBytes {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
	return n, nil
}

// Drain moves what the ring holds to the file.
func (s *spool) Drain() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = s.ring.drainTo(s.file)
	}
	return s.err
}

func (s *spool) Commit() error { return nil }

func (s *spool) Sync() error {
	if err := s.Drain(); err != nil {
		return err
	}
	return syncSegment(s.file, int64(s.ring.word(tailWord).Load()))
}

// Close leaves a ring that still holds anything for the next Open.
func (s *spool) Close() error {
	close(s.wake)
	s.drainer.Wait()
	return errors.Join(s.ring.close(), s.file.Close())
}
