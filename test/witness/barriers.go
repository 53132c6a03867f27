package main

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// anyRegion stands for the header of a task that arrives without a token.
const anyRegion = "new.open"

// stream is a sender whose receivers never get the token of its calls. They get a
// header from before those, or none, and must learn the rest at a barrier.
func (s *session) stream() {
	for ; s.running(); time.Sleep(s.pause(2)) {
		header, after := anyRegion, s.after
		if rand.IntN(3) > 0 {
			c, mark := s.pin("new")
			if !c.answered() {
				continue
			}
			header, after = s.token+"."+mark, []ref{c.ID}
		}
		keys := []string{s.newKey(), s.sharedKey()}
		if w, _ := s.write(set, keys[0]); !w.answered() {
			continue
		}
		if header != anyRegion {
			s.read(get, keys[1]) // only the pin covers what another region wrote
			if c, _ := s.pin(s.tokenToSend(), header); !c.answered() {
				continue
			}
		}
		s.handOver(baton{Token: header, After: slices.Concat(after, s.after), Keys: keys, Marked: true}, pick(s.relay.peers))
	}
}

// pin returns the region's mark, and leaves the session as it is.
func (s *session) pin(words ...string) (*Call, string) {
	branch, c := *s, s.begin(pin)
	branch.send(c, 0, append([]string{"WP.PIN"}, words...)...)
	return c, branch.token
}

// receiveStreams has a new session resolve each header, and read the sender's keys.
func (r *recorder) receiveStreams() {
	for r.running() {
		select {
		case b := <-r.relay.forReceivers:
			s := r.newSession()
			s.token, s.after, s.wait = b.Token, b.After, remoteWait
			// Most soon give up, so that a cut does not stop them all.
			s.tries = pick([]int{2, 2, 2, forever})
			c := s.begin(barrier)
			if s.send(c, 0, "WP.SYNC", s.tokenToSend()); c.answered() {
				// The barrier's own trip lets the writes arrive here, so its token is also tried elsewhere.
				r.handOver(baton{Token: s.token, After: s.after, Keys: b.Keys}, pick(r.relay.peers))
				s.wait = nearWait
				s.read(get, b.Keys...)
				s.follow()
			}
		case <-time.After(nearWait):
		}
	}
}

// followsBarrier reports whether a call had a token from one.
func (r *run) followsBarrier(e *event) bool {
	return slices.ContainsFunc(e.After, func(id ref) bool { return r.byID[id].Kind == barrier })
}

// markOutlived reports whether a barrier got LOST for a mark from before a group's restart.
func (r *run) markOutlived(e *event, f faults) bool {
	mark := r.parent(e)
	if e.Kind != barrier || mark == nil || mark.Kind != pin || !strings.HasPrefix(e.last().Outcome, "LOST") {
		return false
	}
	for _, restarted := range f.restarted {
		if during(restarted, span{mark.when.From, e.when.To}) {
			return true
		}
	}
	return false
}
