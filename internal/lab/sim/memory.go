package sim

const memoryLimit = 1 << 30

// squeeze fills most of a node's memory with ballast for a while, so that it
// evicts, or has writes refused, or both.
func (w *world) squeeze(m *machine) {
	if m.node == nil {
		return
	}
	arena, bytes, d := m.arena, memoryLimit/100*pick(w.dice, 75, 90), w.faultSpan()
	w.strike("short of memory", m, d.Duration())
	w.squeezed, w.history.Evicting = true, w.evict
	arena.Charge(bytes)
	w.undoAfter(d, func() { arena.Charge(-bytes) })
}

// reviewOOM checks that OOM meant that nothing was written.
func (w *world) reviewOOM() {
	for _, wr := range w.writes {
		if wr.read && wr.open == 0 {
			w.failf("written after all: w%d was read, though it got only OOM", wr.number)
		}
	}
}
