package netem

import (
	"encoding/binary"
	"testing"
	"time"
)

// offer has hosts send for 40 ms, each at a percentage of the link's speed, and returns how many
// packets are dropped. If paused, the emulator reads them only afterwards, host by host.
func offer(t *testing.T, hosts, percent int, paused bool) (dropped int) {
	const length, onLink, first = 40 * time.Millisecond, 12 * time.Microsecond, tick(1<<32 - 20)
	path, b, began := Path{RTT: time.Second, BitsPerSecond: 1e9}, bottleneck{buffer: 8 * time.Millisecond}, time.Now()
	p, apart := packet{size: MTU}, onLink*100/time.Duration(percent)
	p.bytes[0], p.bytes[32] = 0x45, 8<<4
	copy(p.bytes[40:], "\x01\x01\x08\x0a")
	each := int(length / apart)
	for i := range hosts * each {
		sent := time.Duration(i/hosts) * apart
		read := sent
		if paused {
			sent, read = time.Duration(i%each)*apart, length
		}
		binary.BigEndian.PutUint32(p.bytes[44:], uint32(first+tick(sent.Milliseconds())))
		lastDue, now := p.due, began.Add(read)
		if !b.admit(&p, path, func() (time.Time, tick) { return now, first + tick(read.Milliseconds()) }) {
			dropped++
		} else if p.due.Sub(lastDue) < onLink || p.due.Sub(now) < path.RTT/2 {
			t.Fatalf("packet %d outran the link", i)
		}
	}
	return dropped
}

func TestAPauseOfTheEmulatorNeitherCausesNorHidesAnOverflow(t *testing.T) {
	for _, c := range []struct{ hosts, percent, want int }{{1, 90, 0}, {3, 20, 0}, {1, 150, 1000}, {3, 50, 1000}, {3, 100, 6000}} {
		prompt, paused := offer(t, c.hosts, c.percent, false), offer(t, c.hosts, c.percent, true)
		if prompt < c.want*99/100 || prompt > c.want*101/100 || paused < prompt || c.want == 0 && paused > 0 {
			t.Errorf("%+v: %d were dropped, and %d after a pause", c, prompt, paused)
		}
	}
}
