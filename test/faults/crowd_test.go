package faults

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// inParallel calls do for each key, with a new session that keeps to the nodes.
func (r *rig) inParallel(keys []string, nodes []node, do func(s *session, key string) bool) []*session {
	r.t.Helper()
	var group errgroup.Group
	group.SetLimit(32)
	sessions := make([]*session, len(keys))
	for i, key := range keys {
		s := r.session(nodes...)
		sessions[i] = s
		group.Go(func() error {
			if !do(s, key) {
				return errors.New(s.last.String())
			}
			return nil
		})
	}
	r.must(group.Wait())
	return sessions
}

func setPadded(bytes int) func(*session, string) bool {
	return func(s *session, key string) bool {
		s.padding = bytes
		return s.write(history.Set, key)
	}
}

// crowd has so many sessions write while a node is down, and then all read their
// writes on it as soon as it takes commands. It returns how many requests for
// missing data the nodes made meanwhile.
func (r *rig) crowd(size int, target node, others []node) (requests uint64) {
	const connections = 25
	count := func(nodes []node) (sum uint64) {
		for _, n := range nodes {
			c := r.status(n).Counters
			sum += c.Repairs + c.Copies
		}
		return sum
	}
	r.fault("kill", target.Name)
	keys := names(r.unique("crowd"), size)
	sessions := r.inParallel(keys, others, setPadded(0))
	// Commands are encoded before the timing and replies parsed after it, since
	// one test process here stands for many clients' machines.
	traffic := make([][]byte, connections)
	for i, s := range sessions {
		traffic[i%connections] = resp.AppendCommand(traffic[i%connections], "WP.GET", keys[i], s.token)
	}
	before := count(others)
	r.fault("wipe", target.Name)
	r.connect(target)
	conns := make([]*rawresp.Conn, connections)
	for i := range conns {
		c, err := r.pool.Dial(target.Addr, patience)
		r.must(err)
		defer c.Close()
		r.must(c.SetDeadline(time.Now().Add(patience)))
		conns[i] = c
	}
	r.t.Logf("%d sessions move; the node is ready: %v", size, r.get(target, "/readyz", nil))

	took := make([]span, connections)
	var group errgroup.Group
	for i, c := range conns {
		group.Go(func() (err error) {
			began := r.now()
			traffic[i], err = exchange(c, traffic[i])
			took[i] = span{began, r.now()}
			return err
		})
	}
	r.must(group.Wait())
	r.t.Logf("the last had its answer after %v", slices.MaxFunc(took, func(a, b span) int { return cmp.Compare(a.length(), b.length()) }).length())
	for c, received := range traffic {
		replies := resp.NewReader(bytes.NewReader(received))
		for i := c; i < size; i += connections {
			reply, err := replies.Read()
			r.must(err)
			s := sessions[i]
			s.last = attempt{took[c], "WP.GET", target.Name, s.home, s.home, outcome(reply, nil), "in the crowd " + string(reply.Text)}
			if r.noteAttempt(s.last); s.last.outcome == "" {
				s.noteRead(took[c].from, keys[i:i+1], reply)
			}
		}
	}
	r.ready(target.Name)
	return count(r.file.Nodes) - before
}

func TestCrowdMovesToARestartingNode(t *testing.T) {
	r := start(t, 1, 3)
	target, others := r.file.Nodes[2], r.file.Nodes[:2]
	// The node has 40 MB to copy, so that the crowd comes before it has them.
	r.inParallel(names("ballast", 400), others, setPadded(100_000))
	l := r.startBookings(4*time.Second, noAborts)
	few, many := r.crowd(50, target, others), r.crowd(5000, target, others)
	t.Logf("requests for missing data: %d with 50 sessions, %d with 5,000", few, many)
	if many > 2*few+50 {
		t.Error("the requests grow with the number of sessions")
	}
	l.end()
	r.served(func(a attempt) bool { return strings.HasPrefix(a.text, "in the crowd") })
	r.audit(r.file.Nodes...)
}
