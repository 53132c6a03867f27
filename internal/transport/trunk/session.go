package trunk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
)

const (
	// A session's stream is a run of batches, each behind a length of four bytes.
	lengthBytes   = 4
	maxBatchBytes = 1 << 30
	// maxQueuedBytes is the backlog at which a session is ended.
	maxQueuedBytes = 256 << 20
	// largeBytes is the queue from which progress is reported as Drained.
	largeBytes = 64 << 10
	// streamBlockBytes is the least that is allocated for the outgoing stream.
	streamBlockBytes = 16 << 10
)

var (
	errRestarted = errors.New("the peer has restarted")
	errReplaced  = errors.New("the peer has begun a new session")
	errSilent    = errors.New("the peer is silent")
)

// Session is a time in which no batch is lost. It outlives any one lane. Once it
// has ended, its methods do nothing.
//
// Sessions are numbered, and the higher number wins. So two ends that both gave
// up during a partition begin the same one when it heals, and need no handshake.
type Session struct {
	trunk  *Trunk
	queued atomic.Int64

	// The trunk's lock guards the rest.
	out outgoing
	in  incoming
	// cause is why it ended.
	cause error
}

// Send copies a batch to the queue, where it stays until Release. It never blocks.
func (s *Session) Send(batch []byte) {
	t := s.trunk
	t.mu.Lock()
	defer t.unlock()
	if t.session != s {
		return
	}
	if len(s.out.stream) > maxQueuedBytes || len(batch) > maxBatchBytes {
		t.endSession(fmt.Errorf("%d bytes are waiting to be sent", len(s.out.stream)+len(batch)))
		return
	}
	stream := s.out.stream
	if need := lengthBytes + len(batch); need > cap(stream)-len(stream) {
		stream = slices.Grow(stream, max(need, streamBlockBytes))
	}
	s.out.stream = append(binary.LittleEndian.AppendUint32(stream, uint32(len(batch))), batch...)
	s.queued.Store(int64(len(s.out.stream)))
}

// Release lets the batches sent so far leave. Call Flush next.
func (s *Session) Release() {
	s.trunk.mu.Lock()
	defer s.trunk.mu.Unlock()
	s.out.released = len(s.out.stream)
}

// Flush writes what the lanes have room for. The rest follows by itself.
func (s *Session) Flush() {
	t := s.trunk
	t.mu.Lock()
	defer t.unlock()
	t.neededAt = t.group.now()
	t.transmit(t.neededAt)
}

// Queued returns the bytes that no lane has taken yet.
func (s *Session) Queued() int { return int(s.queued.Load()) }

// follow joins the peer's session, if that is a later one.
func (t *Trunk) follow(epoch uint32) {
	if epoch > t.epoch {
		t.endSession(errReplaced)
		t.beginSession(epoch)
		t.resume()
	}
}

func (t *Trunk) beginSession(epoch uint32) {
	t.epoch, t.session = epoch, &Session{trunk: t}
	t.sessions++
}

func (t *Trunk) endSession(cause error) {
	if s := t.session; s != nil {
		s.out, s.in, s.cause = outgoing{}, incoming{}, cause
		s.queued.Store(0)
		t.session = nil
	}
}
