// Package logsink keeps a slow or absent reader of logs from holding up a node.
package logsink

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// maxLines is how many lines may wait for the reader. Later ones are dropped, and counted.
	maxLines = 4096
	// flushWait is how long a process that is ending waits for the reader.
	flushWait = 2 * time.Second
)

// Sink is a writer that never blocks or fails. Each Write is one line.
type Sink struct {
	queue   chan item
	dropped atomic.Int64
}

// item is a line, or a request to close flushed.
type item struct {
	line    []byte
	flushed chan struct{}
}

// Start returns a Sink that passes lines on to w for as long as the process lives.
func Start(w io.Writer) *Sink {
	s := &Sink{queue: make(chan item, maxLines)}
	go s.drain(w)
	return s
}

// drain ignores errors, since there is nowhere to report them.
func (s *Sink) drain(w io.Writer) {
	for next := range s.queue {
		if n := s.dropped.Swap(0); n > 0 {
			_, _ = fmt.Fprintf(w, `{"level":"WARN","msg":"lines were dropped, since this log was read too slowly","lines":%d}`+"\n", n)
		}
		if next.flushed != nil {
			close(next.flushed)
			continue
		}
		_, _ = w.Write(next.line)
	}
}

func (s *Sink) Write(line []byte) (int, error) {
	select {
	case s.queue <- item{line: bytes.Clone(line)}:
	default:
		s.dropped.Add(1)
	}
	return len(line), nil
}

// Flush waits until the lines so far have been passed on, or gives up after two seconds.
func (s *Sink) Flush() {
	flushed, late := make(chan struct{}), time.After(flushWait)
	select {
	case s.queue <- item{flushed: flushed}:
	case <-late:
		return
	}
	select {
	case <-flushed:
	case <-late:
	}
}
