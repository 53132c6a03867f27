package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// afterAStall has a write of 399 wait 60 ms in a stall, behind a read. It begins once lateIn and then
// justAfter have run, and the fare is returned with its error.
func (w *world) afterAStall(op gateway.Op, lateIn, justAfter func()) (fare string, err error) {
	stalled := w.machines[0]
	w.runFor(4 * second)
	stalled.pause()
	op.Value, op.ArrivedBy = []byte("399"), stalled.mono()
	w.after(40*ms, lateIn)
	w.runFor(60 * ms)
	stalled.resume()
	w.runFor(2 * ms)
	justAfter()
	op.Token.Now, op.BehindRead = stalled.present(), true
	err = w.do(stalled, "fare", op).Err
	w.runFor(100 * ms)
	return string(w.must(w.machines[1], "fare", gateway.Op{Kind: gateway.Get, Plain: true}).Results[0].Value), err
}

func TestAWriteThatWaitedInAStallUndoesNoneWithAVersionFromAfterIt(t *testing.T) {
	later := gateway.Op{Kind: gateway.Set, Plain: true, Keys: [][]byte{[]byte("fare")}, Value: []byte("455"), Done: func(*gateway.Op) {}}
	for name, op := range map[string]gateway.Op{
		"a set":         {Kind: gateway.Set, Plain: true},
		"a delete":      {Kind: gateway.Del, Plain: true},
		"an expiry":     {Kind: gateway.Expire, Plain: true, Deadline: 1},
		"with no round": {Kind: gateway.Set, Place: gateway.Place{SideBySide: true}},
	} {
		t.Run(name+", and one sent as it ends", func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				if fare, err := w.afterAStall(op, func() {}, func() { w.must(w.machines[1], "", later) }); fare != "455" {
					w.failf("the fare is %q, and the late write gave %v", fare, err)
				}
			})
		})
		t.Run(name+", and one whose session leads", func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				lead := func() {
					leading := later
					leading.Token.Now = w.machines[1].present() + 100*ms
					w.machines[1].submit(&leading)
				}
				if fare, err := w.afterAStall(op, lead, func() {}); fare != "455" {
					w.failf("the fare is %q, and the late write gave %v", fare, err)
				}
			})
		})
	}
}

func TestWritesThatWaitedInOneStallDoNotRefuseEachOther(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		stalled, set := w.machines[0], gateway.Op{Kind: gateway.Set, Plain: true}
		fare, err := w.afterAStall(set, func() {}, func() {
			first := set
			first.ArrivedBy, first.BehindRead = stalled.mono()-50*ms, true
			w.must(stalled, "fare", first)
		})
		if err != nil || fare != "399" {
			w.failf("the fare is %q, and the second write gave %v", fare, err)
		}
	})
}

func TestAWaitBehindReadsRefusesNoWriteForAnEarlierOneWhoseIDLed(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		w.runFor(4 * second)
		w.must(m, "fare", gateway.Op{Kind: gateway.Set, ID: stamp.Version{Time: m.present() + 200*ms, Rand: 1}})
		w.runFor(second)
		w.must(m, "fare", gateway.Op{Kind: gateway.Set, Plain: true, Place: gateway.Place{Queued: 900 * ms}})
	})
}

func TestAWriteThatWaitedInAStallUndoesNoChangeOfTTLFromJustAfterIt(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		w.must(w.machines[1], "fare", gateway.Op{Kind: gateway.Set, Value: []byte("455"), TTL: 60 * second})
		persist := func() { w.must(w.machines[1], "fare", gateway.Op{Kind: gateway.Expire, Plain: true}) }
		if fare, _ := w.afterAStall(gateway.Op{Kind: gateway.Expire, Plain: true, TTL: 50 * ms}, func() {}, persist); fare != "455" {
			w.failf("the fare is %q", fare)
		}
	})
}

func TestOneOfTwoDeletesCountsAKeyThatWasSetInAStall(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		stalled, del := w.machines[0], gateway.Op{Kind: gateway.Del, Plain: true}
		w.runFor(4 * second)
		stalled.pause()
		arrived := stalled.mono()
		w.runFor(20 * ms)
		first := w.must(w.machines[1], "fare", del)
		stalled.resume()
		set := w.do(stalled, "fare", gateway.Op{Kind: gateway.Set, Plain: true, Place: gateway.Place{ArrivedBy: arrived}})
		if set.Overtaken() {
			set = w.must(stalled, "fare", gateway.Op{Kind: gateway.Set, Plain: true})
		}
		del.Token = set.Token
		w.runFor(10 * ms)
		if set.Err != nil || !first.Results[0].Found && !w.must(stalled, "fare", del).Results[0].Found {
			w.failf("neither delete counted the fare, whose set gave %v", set.Err)
		}
	})
}

// A write without an ID whose client has given up is concurrent with that client's later ones.
func TestAnAbandonedWriteLandsEverywhereOrNowhere(t *testing.T) {
	for name, through := range map[string]int{"the same node": 0, "another node": 1} {
		t.Run("beside a later one through "+name, func(t *testing.T) {
			direct(t, Chaos, []int{3}, asItIs, func(w *world) {
				later := func() {
					w.machines[through].submit(&gateway.Op{Kind: gateway.Set, Plain: true, Keys: [][]byte{fareKey}, Value: []byte("455"), Done: func(*gateway.Op) {}})
					w.runFor(ms / 10)
				}
				for range 10 {
					fare, err := w.afterAStall(gateway.Op{Kind: gateway.Set, Plain: true}, func() {}, later)
					if fare != "455" && (fare != "399" || err != nil) {
						w.failf("the fare is %q, and the late write gave %v", fare, err)
					}
					for _, m := range w.machines {
						if got := w.must(m, "fare", gateway.Op{Kind: gateway.Get}).Results[0].Value; string(got) != fare {
							w.failf("nodes give both %q and %q", fare, got)
						}
					}
				}
			})
		})
	}
}
