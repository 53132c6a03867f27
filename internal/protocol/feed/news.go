package feed

import (
	"cmp"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Stock clients have no tokens, so their news waits until every plain read in the region shows it.
//
// A message also waits for its publisher's earlier ones, which may be in other shards. Each of those is in its
// past, so a position that covers it has passed them all. Messages therefore leave once every stream of
// messages has come that far, in the order of their versions. Streams repeat changes, so the node remembers them.

// News is one of three things: an interest has Begun, it has a change, or it has ended with an Err.
type News struct {
	// Interest is nil for a message, and for the end of a key under an interest with Ends. Those come once, however many have them.
	Interest *Interest
	*wire.KeyChange
	Begun bool
	Err   error
}

type newsroom struct {
	// NewsReady is called when there comes to be something for TakeNews. It must not call the node.
	NewsReady func()
	news      []News

	// changes are held as they came, and messages in their order unless unsorted.
	changes, messages []heldNews
	unsorted          bool
	heldBytes         int
	// shown is the gateway's, as of the last look at those.
	shown stamp.Vector
	// met and olderMet have what is to come only once. The first began at metAt.
	met, olderMet map[newsID]struct{}
	metAt         stamp.Time
}

type heldNews struct {
	News
	// view shows it. Since is when it came.
	view  *stamp.Vector
	since stamp.Time
	// publisher and number are a message's.
	publisher, number string
}

type newsID struct {
	hash    uint64
	version stamp.Version
	kind    wire.ChangeKind
}

// TakeNews returns what has come since the last call, in spare.
func (f *Feed) TakeNews(spare []News) (news []News) {
	news, f.news = f.news, emptied(spare)
	return news
}

func (f *Feed) tell(n News) {
	if f.news = append(f.news, n); len(f.news) == 1 {
		f.NewsReady()
	}
}

func (f *Feed) hold(in *Interest, changes *wire.Changes, ch *wire.KeyChange) {
	h := heldNews{News: News{Interest: in, KeyChange: ch}, view: &changes.At.View, since: f.env.Mono}
	if in.Ends || in.ofMessages() {
		if h.Interest = nil; !f.isNews(ch) {
			return
		}
	}
	var isMessage bool
	if _, h.publisher, h.number, isMessage = keyspace.ParseMessageKey(ch.Key); isMessage {
		f.messages, f.unsorted, f.heldBytes = append(f.messages, h), true, f.heldBytes+h.bytes()
	} else {
		f.holdChange(h)
	}
}

func (f *Feed) holdChange(h heldNews) {
	f.changes, f.heldBytes = append(f.changes, h), f.heldBytes+h.bytes()
}

func (h *heldNews) bytes() int {
	const own = 100
	if h.KeyChange == nil {
		return own
	}
	return own + eventBytes(h.KeyChange, "")
}

func (f *Feed) isNews(ch *wire.KeyChange) bool {
	id := newsID{keyspace.Hash([]byte(ch.Key)), ch.Version, ch.Kind}
	_, met := f.met[id]
	_, metEarlier := f.olderMet[id]
	if met || metEarlier {
		return false
	}
	if f.met == nil {
		f.met = map[newsID]struct{}{}
	}
	f.met[id] = struct{}{}
	return true
}

func (f *Feed) tickNews() {
	if f.env.Mono-f.metAt > MessageLife || len(f.met) > rememberNews {
		f.met, f.olderMet, f.metAt = nil, f.met, f.env.Mono
	}
	f.releaseNews()
	// It outlasts a stalled stream, whose interests alone then end.
	overdue := func(h heldNews) bool { return f.env.TickDueAt-h.since > stalledAfter+stamp.Second }
	if f.heldBytes > maxHeldBytes || slices.ContainsFunc(f.changes[:min(len(f.changes), 1)], overdue) || slices.ContainsFunc(f.messages, overdue) {
		f.changes, f.messages, f.heldBytes = nil, nil, 0
		f.endInterests(errMissed, anyInterest)
	}
}

func (f *Feed) releaseNews() {
	n := 0
	f.shown = f.gateway.ShownEverywhere()
	for ; n < len(f.changes) && f.gateway.ShowEverywhere(*f.changes[n].view); n++ {
		f.release(&f.changes[n])
	}
	f.changes = slices.Delete(f.changes, 0, n)
	if len(f.messages) > 0 {
		f.releaseMessages()
	}
}

func (f *Feed) release(h *heldNews) {
	f.heldBytes -= h.bytes()
	f.tell(h.News)
}

func (f *Feed) releaseMessages() {
	reached := f.reachOfMessages()
	if f.unsorted {
		slices.SortFunc(f.messages, func(a, b heldNews) int {
			return cmp.Or(cmp.Compare(a.Version.Time, b.Version.Time), strings.Compare(a.publisher, b.publisher), strings.Compare(a.number, b.number))
		})
		f.unsorted = false
	}
	var view *stamp.Vector
	var due bool
	blocked := map[string]bool{}
	f.messages = slices.DeleteFunc(f.messages, func(h heldNews) bool {
		if h.view != view { // the poll need not wait for the streams
			view, due = h.view, f.gateway.ShowEverywhere(*h.view) && f.reaches(&reached, *h.view)
		}
		if !due || blocked[h.publisher] {
			blocked[h.publisher] = true
			return false
		}
		f.counts.Messages++
		f.release(&h)
		return true
	})
}

// reachOfMessages returns how far all the streams of messages have come, and hurries them if they are few.
func (f *Feed) reachOfMessages() stamp.Vector {
	reached, streams := everything.View, 0
	for _, p := range slices.Backward(f.posts) { // each may leave
		if p.look(); p.channels > 0 {
			reached.Limit(&p.at)
			streams++
		}
	}
	for _, p := range f.posts {
		if p.channels > 0 && streams <= quickStreams {
			p.hurry()
		}
	}
	return reached
}
