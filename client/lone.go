package client

import (
	"context"
	"errors"
	"os"
	"time"
)

// A caller that is alone reads its own reply. To have it from the connection's reader would wake
// a thread, which costs as much as the rest of the call.
//
// So the reader stands aside once lone calls follow each other, and comes back for any other command,
// or to watch a socket that has fallen idle. A caller only ever waits for a reply's first bytes, and takes it
// only if all of it has come. So it can be recalled at any moment, and leaves nothing half read.

type readerState uint8

const (
	readerReads readerState = iota
	readerAside             // nobody reads, and nothing is owed
	callerReads
	callerRecalled // its wait has been cut short, by a deadline on the socket
)

// reading says who may use a connection's incoming. The connection's lock guards it.
type reading struct {
	reader readerState
	loneAt instant // when a caller last wrote its own command
	back   chan struct{}
}

// standAside lets callers read, if the last write was one of a run of lone calls. It returns when the reader
// is needed, or with an error if the connection has failed meanwhile. Its replies may then be out of step.
func (c *conn) standAside() error {
	c.mu.Lock()
	aside := c.inRun && c.settledUp()
	if aside {
		c.reader = readerAside
	}
	c.mu.Unlock()
	if !aside {
		return nil
	}
	select {
	case <-c.back:
	case <-c.life.Done():
		c.recall()
		<-c.back
	}
	return c.life.Err()
}

// settledUp reports whether nothing is owed, and nothing is left to read. It needs c.mu.
func (c *conn) settledUp() bool { return len(c.queue)+c.later.count == 0 && c.in.Buffered() == 0 }

// rouseReader sees that somebody reads. It needs c.mu.
func (c *conn) rouseReader() {
	if c.reader == readerAside {
		c.reader = readerReads
		signal(c.back)
	}
}

// watchIfIdle brings the reader back after a pause, so that the connection's end is noticed.
func (c *conn) watchIfIdle(now instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now-c.loneAt >= idleTick {
		c.rouseReader()
	}
}

// recall brings the reader back, even in place of a caller.
func (c *conn) recall() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recallLocked()
}

func (c *conn) recallLocked() {
	if c.rouseReader(); c.reader == callerReads {
		c.reader = callerRecalled
		_ = c.tcp.SetReadDeadline(time.Unix(1, 0)) // fails only once reads do
	}
}

// readAsCaller takes replies until the batch has its own, or leaves the rest to the reader.
func (c *conn) readAsCaller(ctx context.Context, b *batch) {
	if ctx.Done() != nil {
		defer context.AfterFunc(ctx, c.recall)()
	}
	var err error
	for whole := true; whole && err == nil && b.pending.Load() > 0; {
		if whole, err = c.in.Await(); whole {
			err = c.receive()
		}
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.cancel(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	recalled := c.reader == callerRecalled
	if recalled {
		_ = c.tcp.SetReadDeadline(time.Time{})
	}
	if c.reader = readerAside; recalled || err != nil || !c.settledUp() {
		c.rouseReader()
	}
}
