package faults

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// forge returns a real token, altered. Only bad input is made this way.
func (r *rig) forge(alter func(*token.Token)) string {
	r.t.Helper()
	s := r.session(r.file.Nodes[0])
	s.mustWrite(history.Set, r.unique("forged:"))
	forged, err := token.Parse([]byte(s.token))
	r.must(err)
	alter(&forged)
	return forged.String()
}

func (r *rig) tokenFromTheFuture(by time.Duration) string {
	return r.forge(func(t *token.Token) { t.Now += stamp.Time(by.Microseconds()) })
}

// watchExpiry writes a key through each node, both ways, and checks on every node
// of its region when it lapses. Meanwhile runs while the keys are alive.
func (r *rig) watchExpiry(meanwhile func()) {
	r.t.Helper()
	const ttl = 1500 * time.Millisecond
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, writer := range r.file.Nodes {
		for _, ownID := range []bool{true, false} {
			s, key, id := r.session(writer), r.unique("ttl:"), "*"
			began := r.now()
			if ownID {
				id = rawresp.NewID(0)
			}
			reply, ok := s.call("WP.SET", key, "v", "new", "PX", fmt.Sprint(ttl.Milliseconds()), "ID", id)
			if !ok {
				r.t.Errorf("cannot set a key with a TTL: %v", s.last)
				return
			}
			alive, gone := began+ttl-ttlLimit, r.now()+ttl+ttlLimit
			wg.Go(func() {
				s := s.on(r.nodesIn(writer.Region)...)
				for time.Sleep(alive - 200*time.Millisecond - r.now()); s.last.from < gone+200*time.Millisecond; time.Sleep(20 * time.Millisecond) {
					got, ok := s.call("WP.GET", key, string(reply.Text))
					if !ok {
						r.t.Errorf("cannot read a key with a TTL: %v", s.last)
						return
					}
					if found := len(got.Elems[1].Text) > 0; found && s.last.from > gone || !found && s.last.to < alive {
						r.t.Errorf("a key set on %s with ID %s at %v, for %v: found is %v in %v", writer.Name, id, began, ttl, found, s.last)
						return
					}
				}
			})
		}
	}
	meanwhile()
}

func TestWrongClocks(t *testing.T) {
	r, o := start(t, 3, 3), outages{}
	l := r.startBookings(10*time.Second, noAborts)
	r.watchExpiry(func() {
		r.fault("skew", "us-east-1", "5s")
		r.fault("skew", "us-east-2", "-5s")
		r.fault("skew", "us-west-1", "-5s")
	})
	r.watchExpiry(func() { r.fault("skew", "eu-west-1", "8h") })
	for _, name := range []string{"us-east-1", "eu-west-1", "us-west-1"} {
		began := r.fault("restart", name)
		r.ready(name)
		o.add(r, began, name)
	}
	var future []span
	r.watchExpiry(func() {
		for _, n := range r.file.Nodes {
			for _, by := range []time.Duration{5 * time.Second, 8 * time.Hour} {
				refuse := func(token, id string, want ...string) {
					s := r.session(n)
					if s.try(n, patience, []string{"WP.SET", "shared:0", "from the future", token, "ID", id}); !slices.Contains(want, s.last.outcome) {
						t.Errorf("%v ahead, want %s: %v", by, want, s.last)
					}
					future = append(future, s.last.span)
				}
				refuse("new", rawresp.NewID(by), "BADID")
				if by > time.Hour {
					refuse(r.tokenFromTheFuture(by), "*", "BADTOKEN")
				} else { // only the far future is certain to be the caller's fault
					refuse(r.tokenFromTheFuture(by), "*", "BADTOKEN", "TIMEOUT")
				}
			}
		}
	})
	r.watchExpiry(func() {})
	l.end()
	r.attempts = slices.DeleteFunc(r.attempts, func(a attempt) bool { return slices.Contains(future, a.span) })
	r.othersUnharmed(o)
	r.audit(r.file.Nodes...)
}
