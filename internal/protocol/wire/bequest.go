package wire

// Bequest answers a Probe whose purpose is Succeed. Its sender has stopped being the
// replica for good, and has sent all that is committed ahead of this.
type Bequest struct {
	// Heir is the incarnation that asked. No other is ever sent one.
	Heir uint64
	// Answer describes the sender as it stopped.
	Answer
	// Uncommitted is the end of its own log, which a peer may yet store.
	Uncommitted Run
}

func (m *Bequest) walk(c *codec) {
	c.fixed(&m.Heir)
	m.Answer.walk(c)
	c.run(&m.Uncommitted)
}
