package feed

import (
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

var (
	errMissed  = fmt.Errorf("%w this node may have missed a message or a change", gateway.ErrTryAgain)
	errUnheard = fmt.Errorf("%w a group that this would listen to is out of reach", gateway.ErrTryAgain)
)

// Interest is a topic that some of a node's stock clients listen to. They have no cursors, so it cannot resume.
// Its News begins with Begun, and ends with an Err unless it is dropped first.
//
// One of a key has every change that a read may lack which began after Listen, with the token that this returned.
// One of a prefix has every change that a plain read may lack which began after it had.
type Interest struct {
	wire.Topic
	// Partial says that the keys or channels which the region holds will do, if it lacks some of the prefix's.
	Partial bool
	// Tag is the caller's.
	Tag any

	// post is nil unless it is listened to.
	post  *post
	seat  *seat
	from  wire.Position
	begun bool
	// dueAt is when it gives up beginning.
	dueAt stamp.Time
}

// post is a stream that has interests.
type post struct {
	*stream
	// listened counts them, and channels those of messages that have begun.
	listened, channels int
	// at is the stream's position as of the last look, and movedAt when that last rose.
	at      stamp.Vector
	movedAt stamp.Time
}

type interests struct {
	posts []*post
	// unbegun may also have some that have ended.
	unbegun []*Interest
}

// Listen starts some interests. It returns a token for the reads that they are to follow, unless it has none yet.
func (f *Feed) Listen(interests []*Interest) token.Token {
	f.checkHistory()
	from := wire.Position{View: f.env.Floor(), Swept: f.env.Now - readMargin}
	f.env.Clamp(&from.View)
	from.View[f.home] = 0 // a plain read needs no token to show this region's writes
	reads := f.gateway.TokenAt(from.View)
	from.View[f.home] = from.Swept
	err := f.gateway.Admit(new(token.Token))
	for _, in := range interests {
		if err != nil {
			f.tell(News{Interest: in, Err: err})
		} else {
			f.listen(in, &from)
		}
	}
	if err != nil {
		return token.Token{}
	}
	return reads
}

func (f *Feed) listen(in *Interest, from *wire.Position) {
	name, err := f.streamOfInterest(in)
	if err == nil && (f.topics >= maxTopics/2 || !in.Prefix && f.topics >= maxTopics*3/8) { // tracking leaves room for the rest
		err = errTooMany
	}
	if err != nil {
		f.tell(News{Interest: in, Err: err})
		return
	}
	s := f.stream(name)
	i := slices.IndexFunc(f.posts, func(p *post) bool { return p.stream == s })
	if i < 0 {
		i, f.posts = len(f.posts), append(f.posts, &post{stream: s, movedAt: f.env.Mono})
	}
	topic := s.topic // keys come and go quickly, and a gap only invalidates them
	if in.Prefix {
		topic = s.keptTopic
	}
	in.post, in.seat, in.from, in.dueAt = f.posts[i], topic(in.Topic, from).seat(in), *from, f.env.Mono+beginWithin
	if in.post.listened++; !in.settle() {
		f.unbegun = append(f.unbegun, in)
	}
	if in.Prefix || in.post == nil {
		return
	}
	found, since := s.log.replay(from, MaxReplayBytes, func(key string) bool { return key == in.Name })
	if since != *from {
		in.end(errMissed)
	} else if len(found) > 0 {
		f.hold(in, &found[0], &found[0].List[0])
	}
}

func (f *Feed) streamOfInterest(in *Interest) (streamName, error) {
	name, err := f.streamOf(in.Topic)
	if err != nil && in.Partial {
		return streamName{role: ofPrefixes}, nil
	}
	return name, err
}

func (in *Interest) hasMoved() bool {
	name, err := in.post.streamOfInterest(in)
	return err != nil || name != in.post.streamName
}

func (in *Interest) ofMessages() bool { return in.Prefix && keyspace.IsMessage(in.Name) }

// Drop ends an interest in silence. News of it that is on its way may still come.
func (f *Feed) Drop(in *Interest) {
	p := in.post
	if p == nil {
		return
	}
	in.seat.leave(p.env.Mono)
	if in.begun && in.ofMessages() {
		p.channels--
	}
	if p.listened--; p.listened == 0 {
		f.posts = slices.DeleteFunc(f.posts, func(other *post) bool { return other == p })
	}
	if in.post, in.seat = nil, nil; len(f.posts) == 0 {
		f.changes, f.messages, f.heldBytes = nil, nil, 0
	}
}

func (in *Interest) end(err error) {
	if p := in.post; p != nil {
		p.Drop(in)
		p.tell(News{Interest: in, Err: err})
	}
}

func anyInterest(*Interest) bool { return true }

func (f *Feed) endInterests(err error, ends func(*Interest) bool) {
	for _, p := range slices.Clone(f.posts) { // some leave
		p.endInterests(err, ends)
	}
}

func (p *post) endInterests(err error, ends func(*Interest) bool) {
	for _, t := range p.all {
		for _, st := range slices.Backward(t.readers) { // each may leave
			if in, is := st.reader.(*Interest); is && ends(in) {
				in.end(err)
			}
		}
	}
}

func (f *Feed) admitInterests() { f.unbegun = slices.DeleteFunc(f.unbegun, (*Interest).settle) }

// settle begins the interest if its topic is ready. It reports false if it must wait.
func (in *Interest) settle() bool {
	switch {
	case in.post == nil:
	case !in.seat.topic.ready && in.post.env.TickDueAt > in.dueAt:
		in.end(errUnheard)
	case !in.seat.topic.ready:
		return false
	case !in.Prefix && !in.from.Covers(&in.seat.topic.since):
		in.end(errMissed)
	default:
		in.begin()
	}
	return true
}

func (in *Interest) begin() {
	p := in.post
	switch in.begun = true; {
	case in.ofMessages():
		p.channels++
		p.tell(News{Interest: in, Begun: true})
	case in.Prefix: // the reads that follow must show the changes that it is not told of
		past := p.log.upTo()
		past.Merge(&in.seat.topic.since)
		p.holdChange(heldNews{News: News{Interest: in, Begun: true}, view: &past.View, since: p.env.Mono})
	}
}

func (f *Feed) tickInterests() {
	for _, p := range slices.Backward(f.posts) { // each may leave
		if p.look(); f.env.TickDueAt-p.movedAt > stalledAfter {
			p.endInterests(errMissed, anyInterest)
		}
	}
	f.admitInterests()
	f.tickNews()
}

// look follows the stream's position. If that passes writes which are as old as a message gets, it may have passed one that has expired.
func (p *post) look() {
	was, is := p.at, p.through.View
	if p.at = is; is[p.home] > was[p.home] {
		p.movedAt = p.env.Mono
	}
	for r := range was {
		if p.channels > 0 && is[r] > was[r] && was[r] != 0 && was[r] < p.env.Now-lateMessages {
			p.endInterests(errMissed, (*Interest).ofMessages)
		}
	}
}

func (in *Interest) take(b *batch, ch *wire.KeyChange) {
	if in.begun || !in.Prefix {
		in.post.hold(in, &b.Changes, ch)
	}
}

func (in *Interest) lacks(*topic) { in.end(errMissed) }
