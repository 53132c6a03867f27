package faults

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// clusterTime returns what TIME says at n.
func (r *rig) clusterTime(n node) time.Time {
	r.t.Helper()
	reply, ok := r.session(n).call("TIME")
	if !ok {
		r.t.Fatalf("%s does not tell the time: %s", n.Name, reply.Text)
	}
	seconds, err := strconv.ParseInt(string(reply.Elems[0].Text), 10, 64)
	r.must(err)
	micros, err := strconv.ParseInt(string(reply.Elems[1].Text), 10, 64)
	r.must(err)
	return time.Unix(seconds, micros*1000)
}

// restartWestCutOff starts us-west again, cut off, with so many of its clocks stepped
// while it was down, and its first node so long ahead of the others. It returns the
// token of a write that is then made there.
func (r *rig) restartWestCutOff(stepped int, by string, headStart time.Duration) (wrote string) {
	west := r.nodesIn("us-west")
	r.fault("cut", "us-west")
	for _, n := range west {
		r.fault("kill", n.Name)
	}
	for _, n := range west[:stepped] {
		r.fault("skew", n.Name, by)
	}
	r.fault("restart", west[0].Name)
	time.Sleep(headStart)
	for _, n := range west[1:] {
		r.fault("restart", n.Name)
	}
	r.eventually("a write in us-west", func() bool {
		reply, ok := r.session(west[0]).call("WP.SET", "fare", "455", "new", "ID", "*")
		wrote = string(reply.Text)
		return ok
	})
	return wrote
}

func TestARegionThatStartsCutOffMovesNoOthersTime(t *testing.T) {
	for _, c := range []struct {
		stepped   int
		by        string
		headStart time.Duration
	}{{2, "8h", 5 * time.Second}, {3, "8h", 0}, {3, "-8h", 0}} {
		t.Run(fmt.Sprint(c.stepped, " by ", c.by), func(t *testing.T) {
			r := start(t, 2, 3)
			east := r.node("us-east-1")
			held, _ := r.once(east, "WP.SET", "hold", "12A", "new", "EX", "3600", "ID", "*")
			wrote := r.restartWestCutOff(c.stepped, c.by, c.headStart)
			r.fault("heal")
			r.eventually("the write to reach us-east", func() bool {
				fare, _ := r.once(east, "WP.GET", "fare", wrote)
				return fare == "455"
			})
			for _, n := range r.file.Nodes {
				var hold, refusal string
				r.eventually("an answer from "+n.Name, func() bool {
					hold, refusal = r.once(n, "WP.GET", "hold", held)
					return refusal == ""
				})
				if hold != "12A" {
					t.Errorf("a key that had an hour to live is %q on %s, whose clock is off by %v", hold, n.Name, time.Until(r.clusterTime(n)))
				}
			}
		})
	}
}

func TestAGoodTokenIsNotBadEarlyInAPartition(t *testing.T) {
	r := start(t, 2, 3)
	east := r.node("us-east-1")
	r.eventually("us-east to be in touch", func() bool {
		_, refusal := r.once(east, "WP.GET", "fare", r.tokenFromTheFuture(time.Hour))
		return refusal == "BADTOKEN"
	})
	wrote := r.restartWestCutOff(3, "60s", 0)
	if text, refusal := r.once(east, "WP.GET", "fare", wrote); refusal != "TRYAGAIN" {
		t.Errorf("during the cut, the token got %s", text)
	}
	r.fault("heal")
	r.eventually("the write to reach us-east", func() bool {
		text, refusal := r.once(east, "WP.GET", "fare", wrote)
		if refusal != "" && refusal != "TRYAGAIN" {
			t.Fatalf("after healing, the token got %s", text)
		}
		return text == "455"
	})
}

// To a process, a suspension is a step of the wall clock that the monotonic clock lacks.
func TestTimeCatchesUpAfterASuspension(t *testing.T) {
	r := start(t, 2, 3)
	for _, n := range r.file.Nodes {
		r.fault("skew", n.Name, "1h")
	}
	for _, n := range r.file.Nodes {
		r.eventually(n.Name+" to catch up", func() bool { return time.Until(r.clusterTime(n)) > time.Hour-time.Second })
	}
	east := r.file.Nodes[0]
	if text, refusal := r.once(east, "WP.SET", "hold", "12A", "new", "EX", "20", "ID", rawresp.NewID(time.Hour-30*time.Second)); refusal != "BADID" {
		t.Errorf("a write that had already expired got %s", text)
	}
	if text, refusal := r.once(east, "WP.SET", "hold", "12A", "new", "EX", "20", "ID", rawresp.NewID(time.Hour)); refusal != "" {
		t.Errorf("a write by a right clock got %s", text)
	}
}
