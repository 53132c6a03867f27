package trunk

import "errors"

var (
	errRestarted = errors.New("the peer has restarted")
	errReplaced  = errors.New("the peer has begun a new session")
	errOverflow  = errors.New("too much is waiting to be sent")
	errSilent    = errors.New("the peer is silent")
)

// Session is a time in which no batch is lost. It outlives any one lane. Once it
// has ended, its methods do nothing.
//
// Sessions are numbered, and the higher number wins. So two ends that both gave
// up during a partition begin the same one when it heals, and need no handshake.
type Session struct {
	trunk *Trunk
	queue queue

	// The trunk's lock guards the rest.
	out outgoing
	in  incoming
	// cause is why it ended.
	cause error
}

// Send copies a batch to the queue, where it stays until Release. It never blocks.
func (s *Session) Send(batch []byte) {
	if !s.queue.add(batch) {
		return
	}
	t := s.trunk
	t.mu.Lock()
	defer t.unlock()
	if t.session == s {
		t.endSession(errOverflow)
	}
}

// Release lets the batches sent so far leave. Call Flush next.
func (s *Session) Release() { s.queue.release() }

// Flush writes what the lanes have room for. The rest follows by itself. It does
// not wait for a trunk that is busy, since the caller has clients to answer.
func (s *Session) Flush() {
	t := s.trunk
	if t.mu.TryLock() {
		t.flushAndUnlock()
		return
	}
	go func() {
		t.mu.Lock()
		t.flushAndUnlock()
	}()
}

func (t *Trunk) flushAndUnlock() {
	defer t.unlock()
	t.neededAt = t.group.now()
	t.transmit(t.neededAt)
}

// Queued returns the bytes that no lane has taken yet.
func (s *Session) Queued() int { return int(s.queue.bytes.Load()) }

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
		s.queue.close()
		t.session = nil
	}
}
