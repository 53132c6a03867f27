package host

import "slices"

// A refusal vouches for nothing, so it waits for no sync and no round. Nor may a
// read wait for a sync beyond its limit: it is refused instead.

// takeRefusals, with the lock held, takes them out of the calls that wait to be sent.
func (h *Host) takeRefusals() *output {
	out := outputs.Get().(*output)
	if h.stopped {
		return out
	}
	take := func(c *Call) bool {
		if h.cfg.SyncAlways {
			h.node.Lapse(&c.Op)
		}
		if !c.Refused() {
			return false
		}
		out.calls = append(out.calls, c)
		return true
	}
	h.syncing, h.finished = slices.DeleteFunc(h.syncing, take), slices.DeleteFunc(h.finished, take)
	return out
}
