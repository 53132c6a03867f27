package netem

import (
	"bytes"
	"encoding/binary"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// bottleneck is a link at which packets queue, for buffer at most.
//
// A packet joins the queue when the emulator reads it. So after a pause of the emulator, all that
// was sent meanwhile seems to come at once. Those packets are late, but one is dropped only if
// the buffer is also full by the times at which the hosts sent them.
type bottleneck struct {
	buffer time.Duration
	mu     sync.Mutex
	// freeAt is when the last packet will have left.
	freeAt time.Time
	// paused is the longest that a packet has lain unread since the queue was last empty. No more
	// of a wait than that can be the emulator's doing.
	paused time.Duration
	// sent has, for each recent tick, the link's time that went to packets which were sent in it.
	sent [ticksKept]struct {
		at   tick
		work time.Duration
	}
}

// tick is a millisecond of the system's monotonic clock. With tcp_timestamps at 2, TCP's
// timestamps are ticks.
type tick uint32

const ticksKept = 2048

func systemClock() (time.Time, tick) {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only on bad arguments
	return time.Now(), tick(now.Nano() / int64(time.Millisecond))
}

// admit sets when p arrives, unless the buffer is full.
func (b *bottleneck) admit(p *packet, path Path, clock func() (time.Time, tick)) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, readAt := clock()
	wait, sentAt := max(b.freeAt.Sub(now), 0), segment(p.bytes[:p.size]).sentAt(readAt)
	if wait == 0 {
		b.paused = 0
	}
	b.paused = max(b.paused, time.Duration(readAt-sentAt)*time.Millisecond)
	if wait > b.buffer && (wait > b.buffer+b.paused || b.waitAround(sentAt, readAt) > b.buffer) {
		return false
	}
	work := time.Duration(float64(8*p.size) / path.BitsPerSecond * float64(time.Second))
	slot := &b.sent[sentAt%ticksKept]
	slot.at, slot.work = sentAt, b.workAt(sentAt)+work
	b.freeAt = now.Add(wait + work)
	p.due = b.freeAt.Add(path.RTT / 2)
	return true
}

func (b *bottleneck) workAt(at tick) time.Duration {
	if slot := &b.sent[at%ticksKept]; slot.at == at {
		return slot.work
	}
	return 0
}

// waitAround returns the longest wait that a packet of this tick may have met, or would add to. That
// is the most by which the work of a span around it exceeds the span. Later ticks count, since the
// hosts of a site are not read in order.
func (b *bottleneck) waitAround(at, now tick) time.Duration {
	excess := func(ticks int, nth func(tick) tick) (most time.Duration) {
		sum := time.Millisecond // the outermost tick's packets may all lie at its near end
		for i := range ticks {
			sum += b.workAt(nth(tick(i+1))) - time.Millisecond
			most = max(most, sum)
		}
		return most
	}
	after := int(now - at)
	return b.workAt(at) + excess(ticksKept-after-1, func(i tick) tick { return at - i }) + excess(after, func(i tick) tick { return at + i })
}

// sentAt returns the tick in which s was sent, or now if it has no recent timestamp.
func (s segment) sentAt(now tick) tick {
	// After its handshake, Linux begins TCP's options with two of padding and then the timestamp.
	const optionsAt, lead = 20, "\x01\x01\x08\x0a"
	options := s.tcp()[optionsAt : len(s.tcp())-s.payload()]
	if stamp, ok := bytes.CutPrefix(options, []byte(lead)); ok {
		if at := tick(binary.BigEndian.Uint32(stamp)); now-at < ticksKept/2 {
			return at
		}
	}
	return now
}
