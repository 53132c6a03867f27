package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// listenAt returns an audience of every channel that has begun, and has copies of some keys.
func (w *world) listenAt(m *machine, keys ...int) *audience {
	var topics []wire.Topic
	for _, c := range channels {
		topics = append(topics, wire.Topic{Name: c.Prefix(), Prefix: true})
	}
	a := w.addAudience(m, topics, keys)
	w.runFor(second)
	if slices.ContainsFunc(a.subscriptions, func(s *subscription) bool { return s.begunAt == stamp.Never }) {
		w.failf("%v has not begun", a)
	}
	return a
}

func (w *world) publishAt(m *machine, s session, to ...keyspace.Channel) *published {
	p, answered := w.addPublisher(m), false
	p.session = s
	p.publish(w, to, func(bool) { answered = true })
	if w.runUntil(w.now+second, func() bool { return answered }); !p.sent[0].acked {
		w.failf("%v was refused", p.sent[0])
	}
	return p.sent[0]
}

func TestListenersHearWhatAShortCutHeldUp(t *testing.T) { publishInACut(t, 5*second) }

func TestListenersAreClosedAfterACutThatOutlastsAMessage(t *testing.T) {
	publishInACut(t, feed.MessageLife+2*second)
}

func publishInACut(t *testing.T, cut stamp.Time) {
	direct(t, Chaos, []int{3, 3}, asItIs, func(w *world) {
		a, mend := w.listenAt(w.regions[1][0]), w.cutBetween(w.regions[0], w.regions[1])
		ended, m := w.result.Counts["subscriptions ended"], w.publishAt(w.regions[0][0], newSession(), channels[0])
		w.runFor(cut)
		mend()
		w.runFor(3 * second)
		closed := w.result.Counts["subscriptions ended"] > ended
		if long := cut > feed.MessageLife; closed != long || a.heard[m] == long {
			w.failf("after a cut of %v, closed is %t and heard is %t", cut.Duration(), closed, a.heard[m])
		}
	})
}

func TestListenersOutliveEachNodeThatFeedsThem(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		spare := w.machines[3]
		a := w.listenAt(spare)
		ended := w.result.Counts["subscriptions ended"]
		w.addPublisher(spare).keepPublishing(w)()
		for _, m := range w.machines[:3] {
			w.pauseFor(m, second)
			w.runFor(3 * second)
		}
		if w.result.Counts["subscriptions ended"] > ended || len(a.heard) == 0 {
			w.failf("%v was closed, or has heard nothing", a)
		}
	})
}

func TestListenersAreClosedIfTheyMissMoreThanIsReplayed(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		a, p := w.listenAt(w.machines[3]), w.addPublisher(w.machines[0])
		ended, mend := w.result.Counts["subscriptions ended"], w.cutBetween(w.machines[:3], w.machines[3:])
		p.padding = strings.Repeat(".", keyspace.MaxMessageBytes/2)
		for range 2*feed.MaxReplayBytes/keyspace.MaxMessageBytes + 2 {
			p.publish(w, channels[:1], func(bool) {})
			w.runFor(100 * ms)
		}
		mend()
		if w.runFor(2 * second); w.result.Counts["subscriptions ended"] == ended && len(a.heard) < len(p.sent) {
			w.failf("%v is still open, and has heard %d of %d", a, len(a.heard), len(p.sent))
		}
	})
}

func TestListenersThatAreCutOffLoseTheirCopies(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		a := w.listenAt(w.machines[3], 1)
		mend := w.cutBetween(w.machines[:3], w.machines[3:])
		w.set(w.machines[0], 1, newSession())
		if w.runFor(4 * second); a.tracked[0].read != nil {
			w.failf("%v keeps its copy", a)
		}
		mend()
		w.runFor(2 * second)
	})
}

func TestListenersInvalidateWhatChangedWhileTheirNodeWasPaused(t *testing.T) {
	direct(t, Chaos, []int{3}, asItIs, func(w *world) {
		m := w.machines[0]
		a := w.addAudience(m, nil, nil)
		t := &trackedKey{key: 1}
		a.tracked = append(a.tracked, t)
		a.track(t)
		w.runUntil(w.now+second, func() bool { return t.read != nil })
		w.pauseFor(m, 200*ms)
		w.set(w.machines[1], 1, newSession())
		w.runFor(second)
	})
}

func TestListenersBeginOnlyOnceTheyWouldHear(t *testing.T) {
	direct(t, Chaos, []int{4}, asItIs, func(w *world) {
		mend := w.cutBetween(w.machines[:3], w.machines[3:])
		w.addAudience(w.machines[3], []wire.Topic{{Name: channels[0].Prefix(), Prefix: true}}, nil)
		w.runFor(20 * ms)
		w.publishAt(w.machines[0], newSession(), channels[0])
		w.runFor(300 * ms)
		mend()
		w.runFor(second)
	})
}
