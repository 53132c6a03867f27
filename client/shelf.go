package client

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

const (
	// shelfLife is how long after the last progress copies are served, and so about how far they may trail a new session's read.
	shelfLife = 100 * time.Millisecond
	// expiryMargin is how long before its deadline a copy is no longer served. It outlasts shelfLife, and the clock's error.
	expiryMargin = 250 * stamp.Millisecond
	// maxFetches bounds a shelf's reads under way.
	maxFetches = 64
	// placeBytes and copyBytes are about what each takes besides its strings.
	placeBytes, copyBytes = 200, 400
	// rewatchAfter is the pause after a watch has ended with an error.
	rewatchAfter = time.Second
	// noValue is PEXPIRETIME's reply for a miss.
	noValue = -2
)

// shelf has the copies of one prefix's keys, and the watch that keeps them right.
//
// Invariant: a copy reflects every event that the watch has given. An event drops its key's copy, before any later
// cursor is published. A copy is read with a token that covers all events so far, and kept only if its key has none meanwhile.
type shelf struct {
	client   *Client
	prefix   string
	maxBytes int
	// places has a *place for each key that has been asked for lately. Standing is nil while there is no watch.
	places   sync.Map
	standing atomic.Pointer[standing]

	mu sync.Mutex // guards the rest, and all changes to places
	// heard covers the last cursor, and every event. It is zero while there is no watch.
	heard token.Token
	// line has the places in the order in which they are next considered for eviction.
	line            []*place
	bytes, fetching int
}

// standing is a cursor, with the Client's clock and the cluster's as it came.
type standing struct {
	cursor token.Token
	at     instant
	now    stamp.Time
}

type place struct {
	key    string
	copied atomic.Pointer[copied]
	// used says that it has been asked for since it was last considered for eviction.
	used atomic.Bool
	// fetch, unless nil, is the read whose copy is to be kept.
	fetch *Session
}

type copied struct {
	// value is nil if the key has none, and deadline zero if that has none.
	value    []byte
	deadline stamp.Time
	token    token.Token
}

func (c *copied) bytes() int { return copyBytes + len(c.value) }

// current returns nil if the watch has fallen silent.
func (s *shelf) current(now instant) *standing {
	if at := s.standing.Load(); at != nil && now-at.at <= shelfLife {
		return at
	}
	return nil
}

func (s *shelf) placeOf(key string) *place {
	found, _ := s.places.Load(key)
	p, _ := found.(*place)
	return p
}

// find returns a key's state at a cursor that was current before the call, or nil.
func (s *shelf) find(key string, at *standing) *copied {
	p := s.placeOf(key)
	if p == nil {
		return nil
	}
	if !p.used.Load() {
		p.used.Store(true)
	}
	c := p.copied.Load()
	if c == nil || !at.cursor.Vouches(&c.token) || c.deadline != 0 && c.deadline < at.now+expiryMargin {
		return nil
	}
	return c
}

// missed follows a server's answer. A key gets a place the first time, and a copy only the next, so that one
// which is read once costs no second read. That is apart from the caller's, whose token must not reach other sessions.
func (s *shelf) missed(key string, valueBytes int) {
	if p := s.placeOf(key); p != nil && p.copied.Load() != nil || valueBytes > s.maxBytes/8 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch p := s.placeOf(key); {
	case s.heard.Cluster == 0:
	case p == nil:
		p = &place{key: strings.Clone(key)}
		s.places.Store(p.key, p)
		s.line = append(s.line, p)
		s.grow(placeBytes + len(key))
	case p.fetch == nil && p.copied.Load() == nil && s.fetching < maxFetches:
		session := &Session{text: s.heard.String()}
		p.fetch, s.fetching = session, s.fetching+1
		s.client.spawn(func() { s.keep(p, session, s.read(WithSession(s.client.life, session), p.key)) })
	}
}

// read returns nil if it fails. The value and its deadline may be of different states, but then the token
// is of the later, and the key has an event before any cursor vouches for that.
func (s *shelf) read(ctx context.Context, key string) *copied {
	b, err := s.client.begin(ctx, key)
	if err != nil {
		return nil
	}
	defer b.release()
	b.addRead("WP.GET", key, 1)
	b.addRead("WP.READ", key, 1, "PEXPIRETIME")
	if b.exchange(ctx) != nil {
		return nil
	}
	b.session.mu.Lock()
	defer b.session.mu.Unlock()
	t, ok := b.session.onlyToken()
	value, millis := b.calls[0].rest[0].Text, b.calls[1].rest[0]
	if !ok || millis.Kind != resp.Int || (value == nil) != (millis.Int == noValue) {
		return nil
	}
	return &copied{value, stamp.Time(max(millis.Int, 0)) * stamp.Millisecond, t}
}

func (s *shelf) keep(p *place, fetch *Session, c *copied) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fetching--; p.fetch != fetch {
		return
	}
	if p.fetch = nil; c != nil && c.token.Visited == s.heard.Visited { // another region may have its own keys of these names
		p.copied.Store(c)
		s.grow(c.bytes())
	}
}

// grow evicts the places that have gone longest unused, more or less, until the rest fit. It needs s.mu.
func (s *shelf) grow(bytes int) {
	s.bytes += bytes
	for chances := len(s.line); s.bytes > s.maxBytes; chances-- {
		p := s.line[0]
		if s.line[0], s.line = nil, s.line[1:]; p.used.Swap(false) && chances > 0 {
			s.line = append(s.line, p)
			continue
		}
		s.drop(p)
		s.places.Delete(p.key)
		s.bytes -= placeBytes + len(p.key)
	}
}

// drop leaves a place with no copy, and none to come. It needs s.mu.
func (s *shelf) drop(p *place) {
	if p.fetch = nil; p.copied.Load() != nil {
		s.bytes -= p.copied.Swap(nil).bytes()
	}
}

// keepCurrent watches until the Client is closed.
func (s *shelf) keepCurrent() {
	c := s.client
	for warned := false; ; {
		w := &watch{client: c, quick: true, yield: func(e Event, _ error) bool { return s.take(e) }}
		err := w.run(WithSession(c.life, NewSession()), &WatchOptions{Prefix: s.prefix})
		s.take(Event{Kind: EventReset})
		if !ctxtime.Sleep(c.life, rewatchAfter) {
			return
		}
		if !warned && !Retryable(err) {
			warned = true
			slog.Warn("waypoint: no local copies are kept, since their prefix cannot be watched", "prefix", s.prefix, "cause", err)
		}
	}
}

// take reports false if it cannot read the event's token.
func (s *shelf) take(e Event) bool {
	t, err := token.Parse([]byte(e.Token))
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.Kind == EventReset || err != nil {
		s.standing.Store(nil)
		s.heard = token.Token{}
		for _, p := range s.line {
			s.drop(p)
		}
	}
	if err != nil {
		return false
	}
	s.heard.Merge(&t)
	s.heard.Values = false // a server says so again, if the key that is read gives cause
	if e.Kind == EventReset || e.Kind == EventProgress {
		clock := &s.client.clock
		s.standing.Store(&standing{t, clock.now(), max(t.Now, clock.clusterTime(time.Now()))})
	} else if p := s.placeOf(e.Key); p != nil {
		s.drop(p)
	}
	return true
}
