package host

import "slices"

// A TRYAGAIN promises nothing about the data. So it is sent at once, and waits neither for
// the journal nor for the end of a round.

// takeRefusals removes the refused calls from those that wait to be sent. It needs the
// lock.
func (h *Host) takeRefusals() *output {
	out := outputs.Get().(*output)
	if h.stopped {
		return out
	}
	take := func(c *Call) bool {
		if !c.Refused() {
			return false
		}
		out.calls = append(out.calls, c)
		return true
	}
	h.finished = slices.DeleteFunc(h.finished, take)
	return out
}
