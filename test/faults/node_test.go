package faults

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/test/faults/history"
)

func TestHealthy(t *testing.T) {
	start(t, 3, 3).startBookings(2*time.Second, noAborts).finishUnharmed(nil)
}

// outage takes the nodes out for two seconds, and waits until they are back.
func (r *rig) outage(o outages, fault, cure string, nodes ...string) {
	r.t.Helper()
	began := r.now()
	for _, n := range nodes {
		r.fault(fault, n)
	}
	time.Sleep(2 * time.Second)
	for _, n := range nodes {
		r.fault(cure, n)
	}
	r.ready(nodes...)
	o.add(r, began, nodes...)
	time.Sleep(time.Second)
}

func (r *rig) zone(zone string) (nodes []string) {
	for _, n := range r.file.Nodes {
		if n.Zone == zone {
			nodes = append(nodes, n.Name)
		}
	}
	return nodes
}

func TestNodeOrZoneOut(t *testing.T) {
	for _, c := range []struct {
		regions, nodes int
		long           bool
	}{{2, 6, false}, {6, 6, true}} {
		t.Run(fmt.Sprintf("%dx%d", c.regions, c.nodes), func(t *testing.T) {
			if c.long {
				needLong(t)
			}
			r, o := start(t, c.regions, c.nodes), outages{}
			l := r.startBookings(14*time.Second, noAborts)
			r.outage(o, "pause", "resume", "us-east-1")
			r.outage(o, "kill", "restart", "us-west-5")
			r.outage(o, "pause", "resume", r.zone("c")...)
			r.outage(o, "kill", "restart", r.zone("a")...)
			l.finishUnharmed(o)
		})
	}
}

// The longest link, of 225 ms, joins the fourth and the fifth region.
func TestNodeOutAtTheEndOfTheLongestLink(t *testing.T) {
	r, o := start(t, 5, 3), outages{}
	l := r.startBookings(7*time.Second, noAborts)
	for _, ends := range [][2]string{{"ap-northeast", "eu-central"}, {"eu-central", "ap-northeast"}} {
		l.repeat(func() {
			s, key := r.session(r.nodesIn(ends[0])...), r.unique("far:")
			if s.tries = 3; s.write(history.Set, key) {
				s.move(ends[1])
				s.read(key)
			}
		})
	}
	r.outage(o, "pause", "resume", "ap-northeast-1", "eu-central-2")
	r.outage(o, "kill", "restart", "ap-northeast-3", "eu-central-1")
	l.finishUnharmed(o)
}

func TestCoordinatorKilledAfterAcknowledging(t *testing.T) {
	r := start(t, 3, 3)
	l := r.startBookings(6*time.Second, noAborts)
	for _, name := range []string{"us-east-1", "us-west-2", "eu-west-3", "us-east-2"} {
		// With three nodes a region, the one that takes a write coordinates it.
		s, key := r.session(r.node(name)), r.unique("last-word:")
		s.mustWrite(history.Set, key)
		killed := r.fault("kill", name)
		others := slices.DeleteFunc(slices.Clone(r.file.Nodes), func(n node) bool { return n.Name == name })
		for _, n := range others {
			if hidden := r.eventually("a new session reads the write", func() bool {
				return r.session(n).mustRead(key)[0] != history.Miss
			}); hidden.length() > 0 && r.overran("becoming visible", span{killed, hidden.to}, visibleLimit) {
				t.Errorf("the last write of %s was hidden on %s for %v", name, n.Name, hidden.to-killed)
			}
			s.on(n).mustRead(key)
		}
		r.fault("restart", name)
		r.ready(name)
	}
	l.finish()
}

// pester has a branch of s read the keys on one node until the load stops, from
// the node's first moment.
func (l *load) pester(s *session, n node, keys []string) {
	s = s.on(n)
	s.tries = 1
	l.repeat(func() { s.on(n).read(some(keys)...) })
}

func TestBackWithEmptyOrOldDisk(t *testing.T) {
	for name, age := range map[string]time.Duration{"empty": 0, "old": time.Second, "older than any tombstone": 150 * time.Second} {
		t.Run(name, func(t *testing.T) {
			if age > time.Minute {
				needLong(t)
			}
			t.Parallel()
			r := start(t, 2, 3)
			victim, backup := r.node("us-east-2"), t.TempDir()
			l := r.startBookings(4*time.Second+age, noAborts)
			s, deleted, changed := r.session(r.nodesIn("us-east")...), names("deleted", 40), names("changed", 40)
			s.mustWrite(history.Set, slices.Concat(deleted, changed)...)
			if age > 0 {
				r.fault("kill", victim.Name)
				r.must(os.CopyFS(backup, os.DirFS(victim.Dir)))
				r.fault("restart", victim.Name)
				r.ready(victim.Name)
			}
			s.mustWrite(history.Delete, deleted...)
			s.mustWrite(history.Set, changed...)
			time.Sleep(age)

			r.fault("kill", victim.Name)
			r.must(os.RemoveAll(victim.Dir))
			r.must(os.CopyFS(victim.Dir, os.DirFS(backup)))
			l.pester(s, victim, slices.Concat(deleted, changed))
			r.fault("restart", victim.Name)
			r.ready(victim.Name)
			// Now that it counts, it must be able to stand in for another.
			r.fault("kill", "us-east-1")
			s.on(victim).mustRead(slices.Concat(deleted, changed)...)
			r.fault("restart", "us-east-1")
			r.ready("us-east-1")
			l.finish()
		})
	}
}

// Only nodes 1 and 2 hold some writes. Node 2 loses them while node 1 is paused.
// If it counted, it and node 3 would make a majority that knows nothing of them.
func TestForgetfulNodeDoesNotCount(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			r := start(t, 1, 3)
			forgetful, backup := r.node("us-east-2"), t.TempDir()
			l := r.startBookings(4*time.Second, anyMayAbort)
			s, keys := r.session(r.node("us-east-1")), names("rare", 40)
			s.mustWrite(history.Set, keys...)
			if disk == "old" {
				r.fault("kill", forgetful.Name)
				r.must(os.CopyFS(backup, os.DirFS(forgetful.Dir)))
				r.fault("restart", forgetful.Name)
				r.ready(forgetful.Name)
			}
			r.fault("cut", "us-east-3")
			s.mustWrite(history.Set, keys[:20]...)
			s.mustWrite(history.Delete, keys[20:]...)
			r.fault("pause", "us-east-1")
			r.fault("kill", forgetful.Name)
			r.must(os.RemoveAll(forgetful.Dir))
			r.must(os.CopyFS(forgetful.Dir, os.DirFS(backup)))
			l.pester(s, forgetful, keys)
			l.pester(s, r.node("us-east-3"), keys)
			r.fault("heal")
			r.fault("restart", forgetful.Name)
			time.Sleep(2 * time.Second)
			r.fault("resume", "us-east-1")
			r.ready("us-east-1", "us-east-2", "us-east-3")
			l.finish()
		})
	}
}

// There is one region, so that no other can make up for a loss.
func TestEachNodeWipedInTurn(t *testing.T) {
	t.Parallel()
	r := start(t, 1, 3)
	l := r.startBookings(5*time.Second, noAborts)
	for _, n := range slices.Repeat(r.file.Nodes, 2) {
		r.fault("wipe", n.Name)
		r.ready(n.Name)
	}
	l.finish()
}

func TestLateCopyChangesNothing(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3)
	l := r.startBookings(3*time.Second, noAborts)
	paused, others := r.node("us-east-1"), r.nodesIn("us-east")[1:]
	late, err := r.pool.Dial(paused.Addr, patience)
	r.must(err)
	defer late.Close()
	r.fault("pause", paused.Name)

	keys := names("late", 24)
	for i, key := range keys {
		s := r.session(others...)
		s.mustWrite(history.Set, key)
		kinds := []history.Kind{history.Set, history.Set, history.Delete, history.Set}[i%3:]
		c := s.prepare(kinds[0], key)
		r.must(late.Send(patience, c.words))
		if i%4 == 3 {
			s.move("us-west")
		}
		if !s.commit(c) {
			t.Fatalf("the retry failed: %v", s.last)
		}
		s.mustWrite(kinds[1], key)
	}
	r.fault("resume", paused.Name)
	for range keys {
		reply, err := late.Replies.Read()
		if got := outcome(reply, err); got != "" && got != "TRYAGAIN" {
			t.Errorf("a late copy got %s: %s %v", got, reply.Text, err)
		}
	}
	l.finish()
}
