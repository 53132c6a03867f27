package faults

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

// The yardstick is a twin cluster with the same load and no cut, timed in the same seconds, since
// the machine's own pace can double a p99 from one moment to the next. A p99 of 4 s rests on a dozen
// sessions, so those of several new pairs are pooled. See journal/a-twin-as-the-yardstick.md.
func TestSessionsThatCrossACutSpareLocalOnes(t *testing.T) {
	const pairs = 6
	var cut, whole sessionTimes
	for pair := range pairs {
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			r, twin := start(t, 2, 3), start(t, 2, 3)
			measure, refusals := r.startCrossing()
			measureTwin, _ := twin.startCrossing()
			measureBoth := func(ours, twins *sessionTimes) {
				var both sync.WaitGroup
				both.Go(func() { measureTwin(twins) })
				measure(ours)
				both.Wait()
			}
			measureBoth(new(sessionTimes), new(sessionTimes))
			r.fault("cut", "us-east")
			measureBoth(&cut, &whole)
			if refusals.Load() < 1000 {
				t.Errorf("only %d crossing reads were refused", refusals.Load())
			}
		})
		if t.Failed() {
			return
		}
	}
	for i, where := range []string{"their own", "a shared"} {
		during, yardstick := percentile(cut[i], 99), percentile(whole[i], 99)
		t.Logf("local sessions on %s connection: p99 %v of %d in the twins, and %v of %d in the cuts", where, yardstick, len(whole[i]), during, len(cut[i]))
		if during > 2*yardstick {
			t.Error("that is over twice as long")
		}
	}
}

// sessionTimes are those of local sessions on their own connection, and on a shared one.
type sessionTimes [2][]time.Duration

// startCrossing has sessions from the east read in the west, and retry at once. Some share a connection
// with the local sessions, whose replies come in order. Measure runs those for 4 s, and adds their times.
func (r *rig) startCrossing() (measure func(*sessionTimes), refusals *atomic.Int64) {
	const retriers, length = 8, 4 * time.Second
	east, west := r.nodesIn("us-east")[0], r.nodesIn("us-west")[0]
	ctx, refusals := r.t.Context(), new(atomic.Int64)
	var wg sync.WaitGroup
	defer r.t.Cleanup(wg.Wait) // the last to be added, so it runs before the connections close

	var crossing atomic.Pointer[string]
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
				for _, reply := range replies {
					if reply.Kind == resp.Error {
						refusals.Add(1)
					}
				}
			}
		})
	}

	// timeLocal times sessions of a write and ten reads, each behind these commands.
	timeLocal := func(c *rawresp.Conn, ahead func() [][]string) (took []time.Duration) {
		var sessions []span
		for end := r.now() + length; r.now() < end; time.Sleep(2 * time.Millisecond) {
			began, key := r.now(), r.unique("cart")
			command := []string{"WP.SET", key, "12A", "new", "ID", rawresp.NewID(0)}
			for range 11 {
				replies, err := pipeline(c, append(ahead(), command))
				reply := replies[len(replies)-1]
				if outcome(reply, err) != "" {
					r.t.Errorf("a local session got %q, %v", reply.Text, err)
					return nil
				}
				if reply.Kind == resp.Array {
					reply = reply.Elems[0]
				}
				command = []string{"WP.GET", key, string(reply.Text)}
			}
			sessions = append(sessions, span{began, r.now()})
		}
		for _, s := range sessions { // only now, since a session may end before the canary has noted its stall
			took = append(took, r.running(s))
		}
		return took
	}
	own, shared := r.connect(west), r.connect(west)
	return func(took *sessionTimes) {
		var both sync.WaitGroup
		both.Go(func() { took[0] = append(took[0], timeLocal(own, func() [][]string { return nil })...) })
		took[1] = append(took[1], timeLocal(shared, func() [][]string { return [][]string{{"WP.GET", "fare", *crossing.Load()}} })...)
		both.Wait()
	}, refusals
}
