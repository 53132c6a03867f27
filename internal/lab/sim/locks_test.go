package sim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The home keeps writing a note and then counting it. The note's replicas in the far region hear of the floor late.
func TestLocksAreGrantedOnceEveryShardShowsTheirPast(t *testing.T) {
	direct(t, Chaos, []int{3, 6}, homed(func(p *plan) { p.shards = 4 }), func(w *world) {
		holders := func(key []byte) (all []*machine) {
			for _, seat := range w.groups(1)[keyspace.ShardOf(key, w.shards)] {
				all = append(all, w.machine(seat.Holder.Node))
			}
			return all
		}
		named := func(withAggregators bool) []byte {
			for i := 0; ; i++ {
				key := fmt.Append(nil, "key", i)
				if slices.Contains(holders(key), w.machine(w.groups(1)[0][0].Holder.Node)) == withAggregators {
					return key
				}
			}
		}
		counter, note := named(true), named(false)
		for _, p := range pipesBetween(holders(counter), holders(note)) {
			p.lag += 30 * ms
		}
		decision := func(command string) gateway.Op {
			return gateway.Op{Kind: gateway.Decide, Keys: [][]byte{counter}, Value: keycmd.Command(command), Plain: true}
		}
		var notes int
		var turn func(*gateway.Op)
		home := &caller{w: w, at: w.regions[0][0]}
		turn = func(*gateway.Op) {
			notes++
			home.callAlone("note", gateway.Op{Kind: gateway.Set, Keys: [][]byte{note}, Value: fmt.Append(nil, notes)}, func(op *gateway.Op) {
				if op.Err == nil {
					home.callAlone("count", decision("INCR"), turn)
				}
			})
		}
		w.insist(w.regions[0][0], decision("GET"))
		turn(nil)
		for range 10 {
			counted, _ := strconv.Atoi(string(keycmd.Reply(w.insist(holders(counter)[0], decision("GET")).Results[0].Value).Value().Text))
			read := w.insist(holders(note)[0], gateway.Op{Keys: [][]byte{note}, Plain: true})
			if found, _ := strconv.Atoi(string(read.Results[0].Value)); found < counted {
				w.failf("stale: note %d was read after %d had been counted", found, counted)
			}
		}
		if turn = func(*gateway.Op) {}; notes < 10 {
			w.failf("stuck: only %d notes were written", notes)
		}
	})
}

func TestEachRegionCountsByItselfThroughACut(t *testing.T) {
	direct(t, Chaos, []int{3, 3, 3}, asItIs, func(w *world) {
		w.decideInEachRegion()
		count := gateway.Op{Kind: gateway.Decide, Keys: [][]byte{regionalKey}, Value: keycmd.Command("INCR"), Plain: true}
		for n := 1; n <= 6; n++ {
			switch n {
			case 2:
				w.cutPipes(20*second, slices.Concat(pipesBetween(w.regions[0], w.machines[3:]), pipesBetween(w.machines[3:], w.regions[0]))...)
			case 4:
				stopAll(w.regions[1][:1])
				startAll(w.regions[1][:1])
			}
			w.runFor(second)
			for _, region := range w.regions {
				w.expectReply(pick(w.dice, region...), count, fmt.Sprint(n))
			}
		}
		for _, m := range w.machines {
			if polls := m.node.Status().Counters.Polls; polls != 0 {
				w.failf("%v made %d polls", m, polls)
			}
		}
	})
}

// The two results of each decision have stamps a microsecond apart. Views are taken at every time around them.
func TestDecisionsOnSeveralKeysShowTogetherAtEveryView(t *testing.T) {
	direct(t, Chaos, []int{3, 3}, homed(asItIs), func(w *world) {
		c, keys := &caller{w: w}, [][]byte{seat, twinOf(seat)}
		for round := range 4 {
			op := c.onBoth(keys[0], []string{"INCR"}, keys[1], []string{"INCR"})
			op.Due = 0
			both := w.insist(w.regions[0][0], op)
			var reads []*gateway.Op
			left := 0
			for _, m := range []*machine{w.regions[0][1], w.regions[1][1]} {
				for before := range stamp.Time(6) {
					view := both.Token
					view.Cut[0] -= before
					for _, read := range []*gateway.Op{{Keys: keys}, {Keys: keys[:1]}, {Keys: keys[1:]}, {Keys: keys, Plain: true, Exact: &view.Cut}} {
						read.Token, read.Done = view, func(*gateway.Op) { left-- }
						left, reads = left+1, append(reads, read)
						m.submit(read)
					}
				}
			}
			w.stepUntil("the reads", func() bool { return left == 0 })
			for _, read := range reads {
				if read.Err != nil {
					continue
				}
				w.judgeTwins(read)
				if string(read.Results[0].Value) == fmt.Sprint(round+1) && read.Exact == nil && read.Token.Cut[0] < both.Token.Cut[0] {
					w.failf("part of a decision: a reader of %s does not depend on all of it", read.Keys)
				}
			}
			w.runFor(100 * ms)
		}
	})
}
