package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// ErrLateCall ends a stream whose session has moved on in a way that its receiver cannot learn of.
// It also refuses a write that comes between a response's token and its leaving; see Session.Answered.
var ErrLateCall = errors.New("waypoint: the session moved on after its stream had begun, and the receiver cannot be told")

var (
	errNoHome   = errors.New("open a Waypoint client in this process")
	errBypassed = errors.New("it has since used a row that the cache did not take")
)

// Stream is one end of an exchange with another service, for middleware.
//
// A stream's header leaves before its sender has finished, so it has a mark that names the sender's
// region. The sender pins its past there before it sends more. The receiver takes the mark again
// with all that it receives, and its next cache call first asks that region for its latest writes.
type Stream struct {
	session *Session

	// The session's mutex guards these.
	told  past        // a past that the peer has, or that the header stands for
	renew token.Marks // the peer's
	// bypass is the peer's, if its header gave that no time. It then stands for later fallbacks for its keys too.
	bypass string

	sending sync.Mutex
	header  past // as the peer renews it; its text is empty until Open
	homes   []*Client
	failed  error
}

// Stream begins an exchange in the session.
func (s *Session) Stream() *Stream { return &Stream{session: s} }

// Open returns the token for a header that leaves ahead of its body.
func (st *Stream) Open() string {
	st.sending.Lock()
	defer st.sending.Unlock()
	s := st.session
	st.homes = slices.DeleteFunc(dialled.homes(s), func(c *Client) bool { return c.mark.Load() == nil })
	now := s.state()
	st.setTold(now)
	for _, c := range st.homes {
		now.marks = now.marks.With(*c.mark.Load())
	}
	st.header = past{text: now.text, marks: ofRegions(now.marks), gains: now.gains}
	if s.Broken() {
		return now.export() + "." + token.Broken
	}
	return now.export()
}

// ofRegions leaves out marks for everywhere. Those count once, or a cut anywhere would end a stream.
func ofRegions(marks token.Marks) token.Marks {
	return slices.DeleteFunc(slices.Clone(marks), func(m token.Mark) bool { return m.Cluster == 0 })
}

// Cover makes the header of an open stream stand for the session's whole past. Call it before sending
// anything more, the end included. It is free unless the session has moved. After an error, which
// is an ErrLateCall, send nothing and abort the stream.
func (st *Stream) Cover(ctx context.Context) error {
	st.sending.Lock()
	defer st.sending.Unlock()
	if now, moved := st.moved(); moved && st.failed == nil {
		if err := st.pin(ctx, now); err != nil {
			st.failed = fmt.Errorf("%w: %w", ErrLateCall, st.session.noteFailure(err))
		}
	}
	return st.failed
}

func (st *Stream) moved() (now past, _ bool) {
	s := st.session
	s.mu.Lock()
	defer s.mu.Unlock()
	now = s.stateLocked()
	if now.markedAll == st.told.markedAll { // the peer has had those, and resolves them in every cluster itself
		now.marks = ofRegions(now.marks)
	}
	unnamedMark := now.marked != st.told.marked && !st.header.marks.Cover(now.marks)
	return now, st.header.text != "" && (now.text != st.told.text || unnamedMark || now.bypasses != st.header.bypasses)
}

func (st *Stream) pin(ctx context.Context, now past) error {
	if len(st.homes) == 0 {
		return errNoHome
	}
	if now.bypasses != st.header.bypasses {
		return errBypassed
	}
	for _, c := range st.behind(now) {
		if err := c.pin(ctx, now.export(), st.header.export()); err != nil {
			return err
		}
	}
	st.setTold(now)
	return nil
}

// behind leaves out the homes of clusters in which the session has gained nothing, so that their outages end no stream.
func (st *Stream) behind(now past) []*Client {
	if len(st.homes) == 1 {
		return st.homes
	}
	st.session.mu.Lock()
	told := strings.Split(st.told.text, ".")
	st.session.mu.Unlock()
	behind := slices.DeleteFunc(slices.Clone(st.homes), func(c *Client) bool {
		cluster := c.markedCluster()
		gained := slices.ContainsFunc(strings.Split(now.text, "."), func(part string) bool {
			t, err := token.Parse([]byte(part))
			return !slices.Contains(told, part) && (err != nil || t.Cluster == cluster)
		})
		own, _ := now.marks.Split(cluster)
		return !gained && st.header.marks.Cover(own)
	})
	if len(behind) == 0 { // any server will say why the header cannot stand for the gain
		return st.homes[:1]
	}
	return behind
}

func (c *Client) pin(ctx context.Context, text, header string) error {
	b := c.newBatch()
	defer b.release()
	b.travels = true // the header may have another region's mark; see readMark
	b.addKeyless(0, "WP.PIN", c.spell(text), header)
	err := b.run(ctx)
	if err == nil && !b.routes.isAbroad(b.calls[0].from) {
		c.noteMark(b.calls[0].head)
	}
	return err
}

func (st *Stream) setTold(p past) {
	st.session.mu.Lock()
	defer st.session.mu.Unlock()
	st.told = p
}

// MergeReply is the session's, for values from the peer.
func (st *Stream) MergeReply(sent string, values []string) (err error) {
	if len(values) == 0 {
		return ErrNoToken
	}
	st.fromPeer(func() { err = st.session.mergeLocked(sent, joinValues(values)) })
	return err
}

// Follow takes the values of the peer's Header, which have been merged. It reports whether they
// have marks, without which Received does nothing.
func (st *Stream) Follow(values []string) bool {
	header := joinValues(values)
	_, marks := token.CutMarks(header)
	if !strings.HasSuffix(header, CopyMark) { // a proxy that sends a bare copy pins nothing
		marks = ofRegions(marks)
	}
	st.fromPeer(func() {
		if st.renew = marks; len(marks) > 0 {
			st.bypass = token.UndatedBypass(header)
		}
	})
	return len(marks) > 0
}

// Received gives the session all that the peer had done when it sent what has arrived. Call it
// after each read, one that fails or finds the end included, before the application gets the outcome.
func (st *Stream) Received() {
	st.fromPeer(func() {
		st.session.markLocked(st.renew)
		if st.bypass != "" {
			_ = st.session.joinLocked("", st.bypass) // it fails only if the session's own token is damaged
		}
	})
}

// fromPeer makes a change under the session's mutex. The peer need not be told what it has told us.
func (st *Stream) fromPeer(change func()) {
	s := st.session
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.stateLocked()
	change()
	after := s.stateLocked()
	if st.told.text == before.text {
		st.told.text = after.text
	}
	if st.told.marked == before.marked {
		st.told.marked = after.marked
	}
	if st.told.markedAll == before.markedAll {
		st.told.markedAll = after.markedAll
	}
}
