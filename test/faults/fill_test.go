package faults

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func (s *session) mustCall(words ...string) resp.Value {
	s.r.t.Helper()
	reply, ok := s.call(words...)
	if !ok {
		s.r.t.Fatal(s.last)
	}
	return reply
}

// A filler misses a fare and loads it from the database. Meanwhile the fare is
// replaced or deleted, and the fill must not bring the old one back.
func TestFillLosesToWritesThatItsMissDidNotSee(t *testing.T) {
	r := start(t, 2, 3)
	l := r.startBookings(2*time.Second, movedMayAbort)
	want := map[string]string{}
	race := func(rivalRegion, verb string, clock time.Duration, deletedBefore, fillFirst bool) {
		key := fmt.Sprint("fare ", verb, " in ", rivalRegion, ", clock ", clock, " ", deletedBefore, fillFirst, r.unique(" "))
		filler, rival := r.session(r.nodesIn("us-east")...), r.session(r.nodesIn(rivalRegion)...)
		if deletedBefore {
			filler.token = string(filler.mustCall("WP.DEL", key, "new", "ID", rawresp.NewID(0)).Text)
		}
		miss := filler.mustCall("WP.LOAD", key, filler.token).Elems
		fill := func() { filler.mustCall("WP.FILL", key, "old fare", string(miss[0].Text), string(miss[2].Text)) }
		if fillFirst {
			fill()
		}
		switch verb {
		case "set":
			rival.mustCall("WP.SET", key, "new fare", "new", "ID", rawresp.NewID(clock))
			// The earlier delete beats a write whose clock is behind it.
			if !deletedBefore || clock == 0 {
				want[key] = "new fare"
				break
			}
			want[key] = ""
		case "deleted":
			rival.mustCall("WP.DEL", key, "new", "ID", rawresp.NewID(clock))
			want[key] = ""
		default:
			want[key] = "old fare"
		}
		if !fillFirst {
			fill()
		}
	}
	for _, cut := range []bool{false, true} {
		if cut {
			r.fault("cut", "us-west")
		}
		for i := range 16 {
			for _, verb := range []string{"set", "deleted", "left alone"} {
				race(r.file.Regions()[i&1], verb, time.Duration(i>>1&1)*-30*time.Second, i&4 != 0, i&8 != 0)
			}
		}
	}
	r.fault("heal")
	l.finish()
	// The audit waits only for the load's writes, of which the last may be older than a race.
	east, west := r.nodesIn("us-east"), r.nodesIn("us-west")
	r.outlastInTime(slices.Concat(east, west))
	r.outlastInTime(slices.Concat(west, east))
	keys := slices.Collect(maps.Keys(want))
	for _, n := range r.file.Nodes {
		for i, got := range r.session(n).mustRead(keys...) {
			if got != want[keys[i]] {
				t.Errorf("%q is %q on %s, want %q", keys[i], got, n.Name, want[keys[i]])
			}
		}
	}
}

// The rival loses to a delete that comes long after it, on the other side of a cut.
func TestFillLosesToAWriteThatADeleteBeat(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3, limitFlag)
	east, west := r.session(r.nodesIn("us-east")...), r.session(r.nodesIn("us-west")...)
	for _, flood := range []int{0, keysAtLimit} { // enough to outrun the logs
		keys := names(r.unique("fare"), 10)
		r.fault("cut", "us-west")
		var tokens []string
		for _, key := range keys {
			tokens = append(tokens, string(west.mustCall("WP.SET", key, "455", "new", "ID", rawresp.NewID(0)).Text))
		}
		time.Sleep(500 * time.Millisecond)
		for _, key := range keys {
			east.fillAfter(string(east.mustCall("WP.DEL", key, "new", "ID", rawresp.NewID(0)).Text), key, "399", 0)
		}
		for i := range flood {
			west.mustCall("WP.SET", fmt.Sprint("other ", i%100), testutil.Noise("x", valueBytes), "new", "ID", rawresp.NewID(0))
		}
		r.fault("heal")
		r.eventually("every node shows a miss", func() bool {
			misses := 0
			for _, n := range r.file.Nodes {
				for i, key := range keys {
					switch got := string(west.on(n).mustCall("WP.GET", key, tokens[i]).Elems[1].Text); got {
					case "":
						misses++
					case "399":
						t.Fatalf("%s gave the fill to the session that wrote 455", n.Name)
					}
				}
			}
			return misses == len(keys)*len(r.file.Nodes)
		})
	}
}

// fillAfter misses key, and fills it after a pause. It returns the token.
func (s *session) fillAfter(token, key, value string, pause time.Duration) string {
	miss := s.mustCall("WP.LOAD", key, token).Elems
	time.Sleep(pause)
	return string(s.mustCall("WP.FILL", key, value, string(miss[0].Text), string(miss[2].Text)).Text)
}

func TestFillWithNoRivalLands(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3)
	s, tokens := r.session(r.nodesIn("us-east")...), map[string]string{}
	for _, key := range names("fare", 10) {
		set := s.mustCall("WP.SET", key, "1", "new", "ID", rawresp.NewID(0))
		deleted := s.mustCall("WP.DEL", key, string(set.Text), "ID", rawresp.NewID(0))
		tokens[key] = s.fillAfter(string(deleted.Text), key, "row", 200*time.Millisecond)
	}
	for _, n := range r.file.Nodes {
		for key, token := range tokens {
			if got := s.on(n).mustCall("WP.GET", key, token).Elems[1]; string(got.Text) != "row" {
				t.Errorf("%q is %q on %s", key, got.Text, n.Name)
			}
		}
	}
}
