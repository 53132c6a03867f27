package server

import "slices"

// A stock client sends some refused commands again by itself. Nothing that it had sent behind them may
// run meanwhile, if that would then be made twice or out of order.

// overtakesResend returns the refusal of a step that would.
func (c *plainSession) overtakesResend(step []*request) error {
	switch {
	case c.leaving != nil:
		return c.leaving
	case slices.ContainsFunc(step, (*request).lacksID):
		if err := c.behindFirstReply(); err != nil {
			return err
		}
		if slices.ContainsFunc(step, c.refusedReads.precede) {
			return errBehindResentRead
		}
	}
	return c.dismissal.warning
}

// endResends follows an input, of which some bytes were used for so many commands.
func (c *plainSession) endResends(data []byte, used int, commands uint64) {
	left := len(data) - used
	c.dismissal.input = nil
	lone, reads := commands == 1 && c.leads, &c.refusedReads
	if !c.resends() && c.first != underWay && reads.keys == (keyBits{}) && c.dismissal.warning == nil {
		return
	}
	if reads.behind -= used; reads.fresh {
		reads.behind, reads.fresh = left+c.sock.Unread(), false
	}
	usedUp := left == 0 && c.sock.Exhausted()
	// Other clients share a connection among callers, so its input may never be used up.
	if usedUp || reads.behind <= 0 && c.library != resendsPipelines {
		*reads = refusedReads{}
	}
	if usedUp && (lone || c.library != heedsReadOnly) {
		c.first = harmless
	}
	if usedUp && c.dismissal.warning != nil {
		c.endWarning(data, commands)
	}
}
