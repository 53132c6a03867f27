package usual

import (
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

// How an Entry takes frames of answers. In a round most have one or two, for calls whose memory
// has long left the processor's cache. So the frames are gathered, and those waits overlap.

type gathered struct {
	bytes  []byte
	frames []answers
}

type answers struct {
	header
	from *Lane
	// end is where its items end in bytes.
	end int
}

// Gather keeps a copy of a frame of answers for TakeAnswers. It reports whether its items are whole.
func (e *Entry) Gather(from *Lane, frame []byte) bool {
	f := answers{from: from}
	items, ok := f.parse(frame)
	for rest := items; ok && len(rest) > 0; {
		var a rawAnswer
		if a, rest, ok = cutAnswer(rest); ok {
			if c, _ := e.callOf(&f.header, a); c != nil {
				prefetch.Head(c, &c.view)
			}
		}
	}
	if g := &e.gathered; ok {
		g.bytes = append(g.bytes, items...)
		f.end = len(g.bytes)
		g.frames = append(g.frames, f)
	}
	return ok
}

// Gathered returns about how many bytes of answers wait.
func (e *Entry) Gathered() int { return len(e.gathered.bytes) }

func (e *Entry) callOf(h *header, a rawAnswer) (_ *Call, key int) {
	item := uint64(h.high)<<lowBits | uint64(a.id())
	return e.call(item >> keyBits), int(item % MaxKeys)
}

// TakeAnswers takes those that have been gathered. It drops any that is malformed.
func (e *Entry) TakeAnswers() {
	g, start := &e.gathered, 0
	if len(g.frames) > 1 {
		e.expectAnswers()
	}
	for i := range g.frames {
		f := &g.frames[i]
		for items := g.bytes[start:f.end]; len(items) > 0; {
			var a rawAnswer
			if a, items, _ = cutAnswer(items); f.parseAnswer(a, &e.answer) { // Gather has checked their sizes
				e.Reply(f.from, &e.answer)
			}
		}
		start = f.end
	}
	g.bytes, g.frames = g.bytes[:0], g.frames[:0]
}

// expectAnswers fetches the calls' own memory, and then where their values will go.
func (e *Entry) expectAnswers() {
	type item struct {
		call      *Call
		key, size int
	}
	var room [2 * together]item
	g, start, found := &e.gathered, 0, room[:0]
	for i := range g.frames {
		f := &g.frames[i]
		for items := g.bytes[start:f.end]; len(items) > 0 && len(found) < len(room); {
			var a rawAnswer
			a, items, _ = cutAnswer(items)
			if c, key := e.callOf(&f.header, a); c != nil && c.crowd == nil && c.Open&(1<<key) != 0 {
				if c.expected == 0 {
					e.gateway.Expect(c)
				}
				if c.expected |= 1 << key; c.expected == c.Open {
					e.gateway.ExpectEnd(c)
				}
				prefetch.Value(&c.Places[key])
				found = append(found, item{c, key, len(a)})
			}
		}
		start = f.end
	}
	for _, it := range found {
		e.gateway.ExpectValue(it.call, it.key, it.size)
	}
}
