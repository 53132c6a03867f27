package trunk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// incoming is a session's receiving half.
type incoming struct {
	// seq is the last chunk that has joined the stream, and early holds later ones.
	seq   uint64
	early map[uint64][]byte
	// ready is the stream that awaits delivery.
	ready []*socket.Buffer
	// Held counts the bytes of both, and consumed those that have been delivered.
	// The peer knows of told.
	held           int
	consumed, told uint64
}

var errOverrun = errors.New("the peer sent more than it had credit for")

func (in *incoming) add(seq uint64, data []byte) error {
	if seq <= in.seq || in.early[seq] != nil {
		return nil
	}
	in.held += len(data)
	if in.held > maxCredit+maxChunkBytes {
		return errOverrun
	}
	if seq > in.seq+1 {
		if in.early == nil {
			in.early = map[uint64][]byte{}
		}
		in.early[seq] = bytes.Clone(data)
		return nil
	}
	in.join(data)
	in.joinEarly()
	return nil
}

func (in *incoming) join(data []byte) {
	if n := len(in.ready); n == 0 || len(in.ready[n-1].B) >= deliveryBytes {
		in.ready = append(in.ready, socket.NewBuffer())
	}
	last := in.ready[len(in.ready)-1]
	last.B = append(last.B, data...)
	in.seq++
}

// joinEarly makes the next delivery ready. Filling a hole may free many megabytes,
// which stay where they are until then.
func (in *incoming) joinEarly() {
	for len(in.ready) < 2 && in.early[in.seq+1] != nil {
		in.join(in.early[in.seq+1])
		delete(in.early, in.seq)
	}
}

// receive takes the whole frames in a lane's input.
func (t *Trunk) receive(l *lane, data []byte) (used int, err error) {
	t.mu.Lock()
	defer func() { t.unlockAndWrite(t.startDelivery(), true) }()
	if l.closed {
		return 0, net.ErrClosed
	}
	now := t.group.now()
	t.path.hear(l, now)
	for len(data)-used >= headerBytes {
		h := parseHeader(data[used:])
		if h.size > maxChunkBytes {
			return used, fmt.Errorf("a chunk of %d bytes is over the limit of %d", h.size, maxChunkBytes)
		}
		end := used + headerBytes + int(h.size)
		if end > len(data) {
			break
		}
		if err := t.take(l, h, data[used+headerBytes:end]); err != nil {
			return used, err
		}
		used = end
	}
	t.transmit(now)
	if l.owed == dueNow {
		t.write(l, ackOnly, nil, now)
	}
	return used, nil
}

func (t *Trunk) take(l *lane, h header, data []byte) error {
	now := t.group.now()
	t.follow(h.epoch)
	t.peerCredit = h.credit
	if h.received != l.acked {
		if err := l.acknowledge(h.received, now, &t.path); err != nil {
			return err
		}
		t.resume()
	}
	if h.seq != ackOnly {
		l.received++
		l.owed = max(l.owed, dueInTwoTicks)
	}
	if h.urgent {
		l.owed = dueNow
	}
	s := t.session
	if s == nil || h.epoch != t.epoch {
		return nil
	}
	s.out.consumed = min(max(s.out.consumed, h.consumed), s.out.sent)
	if len(data) == 0 {
		return nil
	}
	t.neededAt = now
	return s.in.add(h.seq, data)
}

// delivery is what the Handler has been told.
type delivery struct {
	// busy says that a goroutine is calling the Handler. That one owns the rest.
	busy    bool
	session *Session
	// partial is the start of a batch.
	partial []byte
	batches [][]byte
}

// startDelivery reports whether the Handler is due a call, which the caller must then deliver.
func (t *Trunk) startDelivery() bool {
	d := &t.delivery
	if d.busy || d.session == t.session && (d.session == nil || len(d.session.in.ready) == 0) {
		return false
	}
	d.busy = true
	return true
}

// deliver makes the Handler's next call. A lane's reader makes just the first, so
// that it gets back to reading, and a goroutine of their own the rest.
func (t *Trunk) deliver() {
	if t.deliverOne() {
		go func() {
			for more := true; more; {
				more = t.deliverOne()
			}
		}()
	}
}

func (t *Trunk) deliverOne() (more bool) {
	d := &t.delivery
	t.mu.Lock()
	switch s := d.session; {
	case s == nil && t.session == nil:
	case s == nil:
		d.session = t.session
		t.mu.Unlock()
		t.handler.Up(d.session)
		t.mu.Lock()
	case s != t.session:
		d.session, d.partial = nil, nil
		t.mu.Unlock()
		t.handler.Down(s.cause)
		t.mu.Lock()
	default:
		t.deliverBatches(s)
	}
	d.busy = false
	more = t.startDelivery()
	t.unlockAndWrite(false, false)
	return more
}

// deliverBatches lets go of the lock while it calls the Handler.
func (t *Trunk) deliverBatches(s *Session) {
	b := s.in.ready[0]
	s.in.ready = s.in.ready[1:]
	s.in.joinEarly()
	size := len(b.B)
	t.mu.Unlock()
	err := t.delivery.hand(b.B, t.handler)
	b.Free()
	t.mu.Lock()
	if t.session != s {
		return
	}
	if err != nil {
		t.closeLanes(err)
		return
	}
	s.in.held -= size
	s.in.consumed += uint64(size)
	if s.in.consumed-s.in.told >= minCredit/4 {
		t.report(t.group.now())
	}
}

// hand gives h the batches that the next piece of the stream completes.
func (d *delivery) hand(stream []byte, h Handler) (err error) {
	if len(d.partial) > 0 {
		d.partial = append(d.partial, stream...)
		stream = d.partial
	}
	for len(stream) >= lengthBytes {
		size := binary.LittleEndian.Uint32(stream)
		if size > maxBatchBytes {
			return fmt.Errorf("a batch of %d bytes is over the limit of %d", size, maxBatchBytes)
		}
		end := lengthBytes + int(size)
		if end > len(stream) {
			break
		}
		d.batches, stream = append(d.batches, stream[lengthBytes:end]), stream[end:]
	}
	if len(d.batches) == 0 && len(d.partial) > 0 {
		return nil
	}
	if len(d.batches) > 0 {
		err = h.Receive(d.batches)
	}
	clear(d.batches)
	d.batches = d.batches[:0]
	if cap(d.partial) > keptBytes {
		d.partial = nil
	}
	d.partial = append(d.partial[:0], stream...)
	return err
}
