package faults

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// percentile sorts took.
func percentile(took []time.Duration, percent int) time.Duration {
	slices.Sort(took)
	return took[len(took)*percent/100]
}

// Were the write taken, no region would have all of its session's past.
func TestAHopThatBeginsWithAWriteIsRefusedAcrossACut(t *testing.T) {
	// A cut cannot be told from the wait between two messages until one is overdue.
	const hops, noticedWithin = 150, 100 * time.Millisecond
	r := start(t, 3, 3)
	east, west := r.nodesIn("us-east"), r.nodesIn("us-west")
	var wg sync.WaitGroup
	var cutAt time.Duration
	left, arrivals := make([]time.Duration, hops), make([]attempt, hops)
	for i := range hops {
		if time.Sleep(4 * time.Millisecond); i == hops/3 {
			r.fault("cut", "us-east")
			cutAt = r.now()
		}
		wg.Go(func() {
			s, before, after := r.session(east...), r.unique("before"), r.unique("after")
			s.write(history.Set, before)
			left[i] = r.now()
			s.move(west[0].Region)
			write := s.prepare(history.Set, after)
			s.tries = 1
			s.commit(write)
			if arrivals[i] = s.last; s.last.outcome == "" {
				return
			}
			if s.nodes, s.tries = east, 3; !s.commit(write) || s.read(before, after) == nil {
				t.Errorf("the region that has the session's past did not serve it: %v", s.last)
			}
		})
	}
	wg.Wait()
	var lastTaken time.Duration
	for i, a := range arrivals {
		switch into := left[i] - cutAt; {
		case a.outcome == "":
			lastTaken = max(lastTaken, into)
		case a.to < cutAt && r.stalled(span{0, a.to}) == 0, !strings.Contains(a.text, "region us-east") && into > noticedWithin:
			t.Errorf("%v into the cut: %v", into, a)
		}
	}
	t.Logf("the last session whose write was taken left %v into the cut", lastTaken)
	if r.overran("noticing the cut", span{cutAt, cutAt + lastTaken}, noticedWithin) {
		t.Error("that is too late")
	}
	r.fault("heal")
	r.audit(r.file.Nodes...)
}

func TestARefusalTellsHowLongItWaited(t *testing.T) {
	r := start(t, 2, 3)
	east, west := r.connect(r.nodesIn("us-east")[0]), r.connect(r.nodesIn("us-west")[0])
	r.say(west, "WP.WAITS")
	// Only a call that comes before the cut is known waits, and a stall may miss that time.
	r.eventually("a refusal follows its wait", func() bool {
		defer time.Sleep(500 * time.Millisecond)
		defer r.fault("heal")
		r.fault("cut", "us-east")
		reply, err := west.Do(patience, "WP.GET", "fare", r.say(east, "WP.SET fare 455 new ID *")[1:])
		r.must(err)
		if !strings.HasPrefix(string(reply.Text), "WAITED ") {
			return false
		}
		reply, err = west.Replies.Read()
		return outcome(reply, err) == "TRYAGAIN"
	})
}

// Sessions from the east read in the west, and retry at once. Local sessions have a connection of
// their own, or share one with those. A machine's pace changes too much to compare their p99s
// here, so internal/server does that in virtual time, where work is free. This compares the work.
// See journal/decisions/checking/a-ratio-of-two-tails.md.
func TestSessionsThatCrossACutSpareLocalOnes(t *testing.T) {
	const retriers, length = 8, 4 * time.Second
	r := start(t, 2, 3)
	east, west := r.nodesIn("us-east")[0], r.nodesIn("us-west")[0]
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()

	var crossing atomic.Pointer[string]
	var calls, refusals atomic.Int64
	traveller := r.session(east)
	depart := func() {
		traveller.write(history.Set, "fare")
		token := traveller.token
		time.AfterFunc(r.file.RTT(east.Region, west.Region)/2, func() { crossing.Store(&token) })
	}
	crossing.Store(new("new"))
	wg.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			depart()
		}
	})
	for range retriers {
		c := r.connect(west)
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				replies, _ := pipeline(c, slices.Repeat([][]string{{"WP.GET", "fare", *crossing.Load()}}, 16))
				calls.Add(int64(len(replies)))
				for _, reply := range replies {
					if reply.Kind == resp.Error {
						refusals.Add(1)
					}
				}
			}
		})
	}

	// local runs sessions of a write and ten reads, each behind these commands.
	local := func(c *rawresp.Conn, ahead func() [][]string) {
		for end := r.now() + length; r.now() < end; time.Sleep(2 * time.Millisecond) {
			key := r.unique("cart")
			command := []string{"WP.SET", key, "12A", "new", "ID", rawresp.NewID(0)}
			for range 11 {
				began := r.now()
				replies, err := pipeline(c, append(ahead(), command))
				calls.Add(int64(len(replies)))
				reply := replies[len(replies)-1]
				if outcome(reply, err) != "" {
					t.Errorf("a local session got %q, %v", reply.Text, err)
					return
				}
				if len(replies) == 1 { // replies come in order, so any other rightly waits for the crossing read
					r.noteAttempt(attempt{span: span{began, r.now()}, command: command[0], node: west.Name})
				}
				if reply.Kind == resp.Array {
					if got := reply.Elems[1].Text; string(got) != "12A" {
						t.Errorf("a local session read %q", got)
					}
					reply = reply.Elems[0]
				}
				command = []string{"WP.GET", key, string(reply.Text)}
			}
		}
	}
	own, shared := r.connect(west), r.connect(west)
	both := func() (cpuEach time.Duration) {
		calls.Store(0)
		before := r.cpuOf(west)
		var sessions sync.WaitGroup
		sessions.Go(func() { local(own, func() [][]string { return nil }) })
		local(shared, func() [][]string { return [][]string{{"WP.GET", "fare", *crossing.Load()}} })
		sessions.Wait()
		return (r.cpuOf(west) - before) / time.Duration(calls.Load())
	}
	before := both()
	r.fault("cut", "us-east")
	during := both()
	cancel()
	wg.Wait()
	r.served(func(a attempt) bool { return a.node == west.Name })
	t.Logf("a call cost the node %v of processor time before the cut, and %v in it", before, during)
	if during > 2*before {
		t.Error("that is over twice as much")
	}
	if refusals.Load() < 1000 {
		t.Errorf("only %d crossing reads were refused", refusals.Load())
	}
}

// cpuOf returns the processor time that a node has used.
func (r *rig) cpuOf(n node) time.Duration {
	times, err := (&process.Process{Pid: int32(n.PID)}).Times()
	r.must(err)
	return time.Duration((times.User + times.System) * float64(time.Second))
}
