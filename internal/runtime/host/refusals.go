package host

import "slices"

// A refusal vouches for nothing, so it waits for no round.

// takeRefusals, with the lock held, takes them out of the calls that wait to be sent.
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
