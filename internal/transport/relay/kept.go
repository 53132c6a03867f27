package relay

import "time"

// A path keeps the batches after acked that only a relay has carried. Each stays in the
// buffer that the node wrote it in, and the node gets an older buffer of the path in exchange.

const (
	// A path to a near peer that keeps up has no more than nearSlots.
	nearSlots = 8
	// Once nothing is kept, more than maxIdleSlots are let go. So is any buffer above maxSpareBytes.
	maxIdleSlots, maxSpareBytes = 64, 128 << 10
	// keptHeadBytes is what a batch counts for, besides its frames.
	keptHeadBytes = 32
)

type keeping struct {
	// slots is indexed by the low bits of a batch's number.
	slots []keptBatch
	bytes int
}

type keptBatch struct {
	frames []byte
	at     time.Duration
}

func (p *path) keptBytes() int { return p.bytes }

func (p *path) slot(number uint32) *keptBatch { return &p.slots[number&uint32(len(p.slots)-1)] }

// keep takes the batch that was sent last, and returns an empty buffer.
func (p *path) keep(frames []byte, now time.Duration) (spare []byte) {
	if int(p.sent-p.acked) > len(p.slots) {
		more := make([]keptBatch, max(2*len(p.slots), 2))
		for number := p.acked + 1; number != p.sent; number++ {
			more[number&uint32(len(more)-1)] = *p.slot(number)
		}
		p.slots = more
	}
	slot := p.slot(p.sent)
	spare, *slot = slot.frames[:0], keptBatch{frames, now}
	p.bytes += keptHeadBytes + len(frames)
	return spare
}

// pop returns the oldest batch that is kept, and counts it as acknowledged.
func (p *path) pop() []byte {
	p.acked++
	slot := p.slot(p.acked)
	frames := slot.frames
	if cap(frames) > maxSpareBytes {
		slot.frames = nil
	}
	if p.bytes -= keptHeadBytes + len(frames); p.bytes == 0 && len(p.slots) > maxIdleSlots {
		p.slots = nil
	}
	return frames
}

// lags reports whether the peer is behind, or has lately been.
func (p *path) lags(now time.Duration) bool {
	return p.keptBytes() > 0 && now-p.slot(p.acked+1).at >= stalledAfter || p.patience.Wait(now) > stalledAfter
}
