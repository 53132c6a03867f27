package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// linkTimeout is when a dev cluster's cut drops the bytes that it has held back.
const linkTimeout = 5 * time.Second

// mustSet writes a key, and returns the value.
func (s *session) mustSet(key string) string {
	s.r.t.Helper()
	c := s.prepare(history.Set, key)
	if !s.commit(c) {
		s.r.t.Fatalf("cannot write %q: %v", key, s.last)
	}
	return c.op.Values[0]
}

// awaitValue waits until new sessions on each of the nodes read a value.
func (r *rig) awaitValue(key, value string, nodes ...node) {
	r.t.Helper()
	for _, n := range nodes {
		r.eventually(n.Name+" shows "+key, func() bool { return slices.Equal(r.session(n).read(key), []string{value}) })
	}
}

func (r *rig) retire(region string, flags ...string) {
	r.t.Helper()
	r.waypoint(append([]string{"region", "retire", region, "--addr", r.file.Nodes[0].HTTP}, flags...)...)
}

func TestWhatDependsOnAGoneRegionIsNeverShown(t *testing.T) {
	t.Parallel()
	r := start(t, 3, 6)
	r.expected = []string{"LOST"}
	east, gone := r.nodesIn("us-east"), r.nodesIn("us-west")
	survivors := slices.Concat(east, r.nodesIn("eu-west"))
	booking := r.session(gone...)
	oldFare := booking.mustSet("fare")
	r.awaitValue("fare", oldFare, survivors...)
	bystander := r.session(east...)
	bystander.mustRead("fare")

	// Only the fare's group is cut off. The other one's stream brings the booking's time.
	holders := r.holders()("fare")
	for _, name := range holders {
		for _, region := range []string{"us-east", "eu-west"} {
			r.fault("cut", strings.Replace(name, "us-east", "us-west", 1), region)
		}
	}
	booking.mustSet("fare")
	booking = booking.on(east[slices.IndexFunc(east, func(n node) bool { return !slices.Contains(holders, n.Name) })])
	if booking.tries = 1; booking.write(history.Set, "hold") {
		t.Error("a write that can never be shown was acknowledged")
	}
	for _, n := range gone {
		r.fault("kill", n.Name)
	}
	r.retire("us-west", "--gone")

	for _, n := range survivors {
		r.eventually(n.Name+" tells the booking of its loss", func() bool {
			branch := booking.on(n)
			branch.tries = 1
			return branch.read("fare") == nil && branch.last.outcome == "LOST"
		})
		r.eventually(n.Name+" settles all that it has", func() bool {
			unsettled := 0
			for _, replica := range r.status(n).Replicas {
				unsettled += replica.Unsettled
			}
			return unsettled == 0
		})
	}
	r.fault("restart", east[1].Name)
	r.ready(east[1].Name)
	for _, n := range survivors {
		if got := r.session(n).mustRead("hold", "fare"); !slices.Equal(got, []string{"", oldFare}) {
			t.Errorf("%s shows the hold and the fare as %q, and the fare that arrived is %q", n.Name, got, oldFare)
		}
	}
	r.awaitValue("hold", bystander.mustSet("hold"), survivors...)
}

func TestACleanRetirementLosesNoSession(t *testing.T) {
	t.Parallel()
	const far = "ap-northeast"
	r := start(t, 4, 3)
	r.mayCrash = true
	reader := r.session(r.nodesIn(far)...)
	fare := reader.mustSet("fare")
	reader.tries = 1
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		// Each read moves the token on, for as long as any node answers.
		for refused := 0; refused < 20; refused++ {
			if reader.read("fare") != nil {
				refused = 0
			}
		}
	}()
	r.retire(far)
	<-stopped
	reader.tries = stubborn
	reader.move("us-east")
	if got := reader.mustRead("fare"); got[0] != fare {
		t.Errorf("the fare is %q, not %q", got[0], fare)
	}
}

func TestADestroyedGroupShowsNothingThatALostWriteReplaced(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 6, "--dead-after", "1h")
	holders := r.holders()
	group := holders("fare")
	holds := slices.DeleteFunc(names("hold", 20), func(key string) bool { return slices.Contains(holders(key), group[0]) })
	booking := r.session(r.nodesIn("us-east")...)
	r.awaitValue("fare", booking.mustSet("fare"), r.file.Nodes...)

	r.fault("cut", "us-east")
	booking.mustSet("fare")
	hold := booking.mustSet(holds[0])
	for _, victim := range group {
		r.fault("kill", victim)
	}
	time.Sleep(linkTimeout)
	r.fault("heal")
	for _, victim := range group {
		r.fault("wipe", victim)
	}
	r.waypoint("recover", "--dir", r.dir, "us-east", "--accept-loss")
	r.ready(group...)

	r.expected = []string{"LOST"} // for a session that begins before its node has heard
	for _, n := range r.file.Nodes {
		var got []string
		r.eventually(n.Name+" shows the hold", func() bool {
			got = r.session(n).read(holds[0], "fare")
			return got != nil && got[0] == hold
		})
		if got[1] != "" {
			t.Errorf("%s shows the hold beside the fare %q, which its writer had replaced", n.Name, got[1])
		}
		r.eventually(n.Name+" neither shows nor lists the fare", func() bool {
			s := r.session(n)
			listed, ok := s.call("KEYS", "fare")
			return ok && len(listed.Elems) == 0 && slices.Equal(s.read("fare"), []string{""})
		})
	}

	far := r.nodesIn("us-west")[0]
	filler := r.session(far)
	filler.mustRead(holds[0])
	miss, _ := filler.call("WP.LOAD", "fare", filler.token)
	if len(miss.Elems) != 3 || len(miss.Elems[1].Text) != 0 {
		t.Fatalf("WP.LOAD gave %v: %v", miss, filler.last)
	}
	if _, ok := filler.call("WP.FILL", "fare", "loaded", string(miss.Elems[0].Text), string(miss.Elems[2].Text)); !ok {
		t.Fatal(filler.last)
	}
	snapshotShows := func(fare string) {
		for _, n := range r.file.Nodes {
			r.eventually(n.Name+" shows the fare "+fare, func() bool {
				return slices.Equal(r.session(n).read(holds[0], "fare"), []string{hold, fare})
			})
		}
	}
	snapshotShows("loaded")
	snapshotShows(filler.mustSet("fare"))
}

// One node of us-east alone has writes that us-west lost, and has yet to hear of
// that. A peer which has heard copies them, and then that node is destroyed.
//
// A loss hides its shard's older values, unless it is a restore on whose destroyed writes
// nothing depends. So us-west goes back to a backup, and each orphan has its own session.
func TestASalvageOutlastsTheSourceOfACopy(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3, "--dead-after", "1h", "--memory-limit", "64MiB")
	r.expected = []string{"LOST"}
	east, west := r.nodesIn("us-east"), r.nodesIn("us-west")
	source, heir, third := east[0].Name, east[1].Name, east[2].Name
	r.dev.Stop()
	restore := r.backUp(west)
	for _, n := range r.file.Nodes {
		r.pool.Forget(n.Addr)
	}
	r.startAgain()
	later := names("later", 40) // by which us-east knows the backup for one
	for _, key := range later {
		r.awaitValue(key, r.session(west[0]).mustSet(key), east...)
	}
	cut := func(pairs ...string) {
		for _, pair := range pairs {
			r.fault(append([]string{"cut"}, strings.Fields(pair)...)...)
		}
	}
	outrunLogs := func(n node) {
		s := r.session(n)
		s.padding = 20_000
		for range 10 {
			s.mustWrite(history.Set, names("bulk", 200)...)
		}
	}
	cut(heir+" "+source, heir+" "+third)
	outrunLogs(east[0])
	cut(source+" "+third, "us-west "+heir, "us-west "+third)
	orphans := names("orphan", 120)
	for _, key := range orphans {
		r.session(west[0]).mustSet(key)
	}
	time.Sleep(time.Second) // the source cannot serve, and so cannot say that it has them
	restore()
	time.Sleep(linkTimeout) // or the healing would deliver what us-west sent to the other two

	// It is paused whenever the cuts are lifted to be laid anew.
	r.fault("pause", source)
	r.fault("heal")
	cut(source, heir+" "+third)
	r.fault("resume", source)
	r.each("restart", west)
	r.goOnUnasked(west)
	r.ready(west[0].Name, west[1].Name, west[2].Name)
	outrunLogs(west[0])

	r.fault("pause", source)
	r.fault("heal")
	cut(source+" us-west", source+" "+third, heir+" "+third)
	keys := func() (n int) {
		for _, replica := range r.status(east[1]).Replicas {
			n += replica.Keys
		}
		return n
	}
	r.fault("resume", source)
	r.eventually("the heir copies some of the orphans", func() bool { return keys() > len(later)+200 })
	r.fault("kill", source)
	r.fault("heal")
	r.fault("wipe", source)
	r.ready(source, heir, third)

	r.eventually("every node has the same orphans, and some", func() bool {
		var first []string
		for _, n := range r.file.Nodes {
			got := slices.Concat(r.session(n).read(orphans[:60]...), r.session(n).read(orphans[60:]...))
			if first == nil {
				first = got
			}
			if len(got) != len(orphans) || !slices.Equal(got, first) {
				return false
			}
		}
		return strings.Join(first, "") != ""
	})
	r.agree(slices.Concat(orphans, names("bulk", 200)), r.file.Nodes)
}
