package faults

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/test/faults/history"
	"github.com/waypoint-cache/waypoint/test/steal"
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

// The machine's own pace can multiply a p99 by five within seconds, and as often divides it. So
// the verdict is on a fixed number of cuts. See journal/a-ratio-of-two-tails.md.
func TestSessionsThatCrossACutSpareLocalOnes(t *testing.T) {
	const cuts = 12
	connections := [2]string{"their own", "a shared"}
	// Before a cut, the shared connection waits for crossing reads. Its gain must offset no loss.
	leastRatio := [2]float64{0, 1}
	var changes [2][]p99Change
	for cut := range cuts {
		sound := t.Run(fmt.Sprint(cut), func(t *testing.T) {
			before, during := localP99AroundACut(t)
			for i, where := range connections {
				t.Logf("local sessions on %s connection: p99 %v, and %v in the cut", where, before.p99[i], during.p99[i])
				ratio := max(float64(during.p99[i])/float64(before.p99[i]), leastRatio[i])
				changes[i] = append(changes[i], p99Change{ratio, during.stolen - before.stolen})
			}
		})
		if !sound {
			return
		}
	}
	for i, where := range connections {
		t.Logf("on %s connection, each cut's ratio and rise in steal: %.2f", where, changes[i])
		if err := judgeCuts(changes[i]); err != nil {
			t.Error(err)
		}
	}
}

// p99Change is what a cut multiplied a p99 by, and how much more of the CPU the host stole in it.
type p99Change struct{ ratio, moreStolen float64 }

// judgeCuts holds the geometric mean of all the cuts to the factor of two. That would miss a
// flaw in only some, so it also counts the cuts that pass the factor, less those that fall as far
// short of it, as noise does. A change in steal excuses either.
func judgeCuts(changes []p99Change) error {
	const factor, mostDoubled, steadySteal = 2.0, 2, 0.01
	product, doubled := 1.0, 0
	for _, c := range changes {
		product *= c.ratio
		switch {
		case c.ratio > factor && c.moreStolen < steadySteal:
			doubled++
		case c.ratio < 1/factor && c.moreStolen > -steadySteal:
			doubled--
		}
	}
	if mean := math.Pow(product, 1/float64(len(changes))); mean > factor || doubled > mostDoubled {
		return fmt.Errorf("a cut multiplies the p99 by %.2f, and %d more cuts doubled it than halved it", mean, doubled)
	}
	return nil
}

func TestAFlawInSomeCutsIsToldFromNoise(t *testing.T) {
	for name, c := range map[string]struct {
		four   []p99Change
		passes bool
	}{
		"all just within":      {[]p99Change{{1.9, 0}, {1.9, 0}, {1.9, 0}, {1.9, 0}}, true},
		"all just over":        {[]p99Change{{2.1, 0.1}, {2.1, 0.1}, {2.1, 0.1}, {2.1, 0.1}}, false},
		"a quarter just over":  {[]p99Change{{2.1, 0}, {1, 0}, {1, 0}, {1, 0}}, false},
		"noise both ways":      {[]p99Change{{3, 0}, {0.4, 0}, {1, 0}, {1, 0}}, true},
		"the host grew busy":   {[]p99Change{{5, 0.1}, {1, 0}, {1, 0}, {1, 0}}, true},
		"a flaw beside a lull": {[]p99Change{{3, 0}, {0.4, -0.1}, {1, 0}, {1, 0}}, false},
	} {
		if err := judgeCuts(slices.Repeat(c.four, 3)); (err == nil) != c.passes {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// spell is the p99s of some seconds, and the share of the CPU that the host stole in them.
type spell struct {
	p99    [2]time.Duration
	stolen float64
}

// localP99AroundACut times local sessions in a new cluster, while sessions from the east read in
// the west, and retry at once. The first p99 is for a connection of their own. The
// second is for one that they share with those, whose replies come in order.
func localP99AroundACut(t *testing.T) (before, during spell) {
	const retriers, length = 8, 4 * time.Second
	r := start(t, 2, 3)
	east, west := r.nodesIn("us-east")[0], r.nodesIn("us-west")[0]
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()

	var crossing atomic.Pointer[string]
	var refusals atomic.Int64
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

	// localP99 times sessions of a write and ten reads, each behind these commands.
	localP99 := func(c *rawresp.Conn, ahead func() [][]string) time.Duration {
		var took []time.Duration
		for end := r.now() + length; r.now() < end; time.Sleep(2 * time.Millisecond) {
			began, key := r.now(), r.unique("cart")
			command := []string{"WP.SET", key, "12A", "new", "ID", rawresp.NewID(0)}
			for range 11 {
				replies, err := pipeline(c, append(ahead(), command))
				reply := replies[len(replies)-1]
				if outcome(reply, err) != "" {
					t.Errorf("a local session got %q, %v", reply.Text, err)
					return 0
				}
				if reply.Kind == resp.Array {
					reply = reply.Elems[0]
				}
				command = []string{"WP.GET", key, string(reply.Text)}
			}
			took = append(took, r.running(span{began, r.now()}))
		}
		return percentile(took, 99)
	}
	own, shared := r.connect(west), r.connect(west)
	measure := func() spell {
		began := steal.Read()
		var p99 [2]time.Duration
		var both sync.WaitGroup
		both.Go(func() { p99[0] = localP99(own, func() [][]string { return nil }) })
		p99[1] = localP99(shared, func() [][]string { return [][]string{{"WP.GET", "fare", *crossing.Load()}} })
		both.Wait()
		return spell{p99, steal.Read().ShareSince(began)}
	}
	before = measure()
	r.fault("cut", "us-east")
	during = measure()
	if refusals.Load() < 1000 {
		t.Errorf("only %d crossing reads were refused", refusals.Load())
	}
	return before, during
}
