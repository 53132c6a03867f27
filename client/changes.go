package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// WatchOptions says what to watch: either Keys or a Prefix.
type WatchOptions struct {
	// Keys are up to 4,096.
	Keys   []string
	Prefix string
	// From, if set, is the Cursor of an earlier watch of the same keys, in any process. This one goes on from there.
	From string
}

// EventKind says what an Event tells.
type EventKind string

// The kinds of Event.
const (
	// EventReset says to read the keys now. It begins a watch that has no From, and comes again
	// whenever changes may have been missed. Every later change has an event.
	EventReset EventKind = "reset"
	// EventSet, EventDel and EventExpired say what a change has left of Key. Several changes of
	// a key may make one event, and an event may come twice.
	EventSet     EventKind = "set"
	EventDel     EventKind = "del"
	EventExpired EventKind = "expired"
	// EventProgress brings a new Cursor, about twice a second.
	EventProgress EventKind = "progress"
)

// Event is what a watch tells.
type Event struct {
	Kind EventKind
	Key  string
	// Token covers the event, so whoever it is passed on to reads nothing older.
	Token string
	// Cursor is where to resume, once this event has been handled.
	Cursor string
}

const (
	// A server sends progress every second. It has three to begin.
	watchSilence, watchBegin = 2 * time.Second, 4 * time.Second
	// watchPause is the longest that a watch waits before it moves, so that thousands do not arrive at once.
	watchPause = 100 * time.Millisecond
)

// Watch yields the changes of some keys, each once it is visible in the region. The token of
// a change or a reset is first merged into the context's session, so reads with that context reflect it.
//
// A watch has a connection of its own, and moves to another server of the region if that fails. It ends when the
// loop does, or with an error: the context's, a refusal, or the last failure once no server has given it
// progress for Options.Timeout. A loop that falls 8 MiB behind its events gets an EventReset.
func (c *Client) Watch(ctx context.Context, opts WatchOptions) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		w := &watch{client: c, cursor: opts.From, yield: yield}
		if err := w.run(ctx, &opts); !errors.Is(err, errLoopEnded) {
			yield(Event{}, err)
		}
	}
}

var errLoopEnded = errors.New("the caller has left its loop")

type watch struct {
	client  *Client
	session *Session
	yield   func(Event, error) bool
	// topics are the last words of its command.
	topics []string
	cursor string
	// quick asks for progress every few milliseconds.
	quick bool
	// failures counts the attempts since its cursor last moved, and failedAt is when the first ended.
	failures int
	failedAt time.Time
}

func (o *WatchOptions) words() ([]string, error) {
	switch {
	case (len(o.Keys) == 0) == (o.Prefix == ""):
		return nil, fmt.Errorf("%w: a watch takes either Keys or a Prefix", ErrInvalid)
	case len(o.Keys) > keyspace.MaxKeysPerGet:
		return nil, fmt.Errorf("%w: a watch takes up to %d keys, not %d", ErrInvalid, keyspace.MaxKeysPerGet, len(o.Keys))
	case o.Prefix != "":
		return []string{"PREFIX", o.Prefix}, nil
	}
	return append([]string{"KEY"}, o.Keys...), nil
}

func (w *watch) run(ctx context.Context, opts *WatchOptions) (err error) {
	if w.session, err = SessionFrom(ctx); err != nil {
		return err
	}
	if w.topics, err = opts.words(); err != nil {
		return err
	}
	c := w.client
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.life, func() { cancel(ErrClosed) })()
	for s := w.after(nil); ; {
		err := w.follow(ctx, s)
		refusal, _ := errors.AsType[*ServerError](err)
		switch {
		case errors.Is(err, errLoopEnded):
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case refusal != nil && refusal.Prefix == "RESET":
			w.cursor = ""
		case !Retryable(err):
			return w.session.noteFailure(err)
		default:
			s = w.after(s)
		}
		if w.failures++; w.failures == 1 {
			w.failedAt = time.Now()
		} else if time.Since(w.failedAt) >= c.opts.Timeout && Retryable(err) {
			return err
		}
		select {
		case <-time.After(rand.N(watchPause)):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// after returns the server to go to from one that has failed the watch, if any. It is of the client's own
// region, since a watch that went abroad would stay there, and no longer tell what the client's reads show.
func (w *watch) after(failed *server) *server {
	home := w.client.routes.Load().servers
	others := slices.DeleteFunc(slices.Clone(home), func(s *server) bool { return s == failed || s.down.Load() })
	if len(others) == 0 {
		others = home
	} else if failed == nil {
		return others[0]
	}
	return others[rand.N(len(others))]
}

// follow yields one server's events, and returns what has ended them.
func (w *watch) follow(ctx context.Context, s *server) error {
	opts, addr := &w.client.opts, s.addr
	unavailable := func(err error) error { return fmt.Errorf("%w: %s: %s", ErrUnavailable, addr, err.Error()) }
	dialling, cancel := context.WithTimeout(ctx, dialTimeout)
	raw, err := opts.DialContext(dialling, "tcp", addr)
	if cancel(); err != nil {
		return unavailable(err)
	}
	defer func() { _ = raw.Close() }()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	socket := &patientConn{Conn: opts.secured(raw, addr), patience: watchBegin}
	_ = socket.SetDeadline(time.Now().Add(watchBegin)) // it fails only if writing will
	if _, err := socket.Write(w.request()); err != nil {
		return unavailable(err)
	}
	for in := resp.NewReader(socket); ctx.Err() == nil; {
		v, err := in.Read()
		switch {
		case err != nil:
			return unavailable(err)
		case v.Kind == resp.Error:
			return newServerError(addr, v.Text)
		case !slices.Contains(w.client.routes.Load().servers, s): // as when a nearer region has come back
			return unavailable(errors.New("it is no longer of the client's region"))
		case len(v.Elems) > 0: // the others answer the greeting
			socket.patience = watchSilence
			if err := w.tell(v.Elems); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (w *watch) request() (request []byte) {
	opts := &w.client.opts
	if opts.Password != "" {
		request = resp.AppendCommand(request, "AUTH", cmp.Or(opts.Username, "default"), opts.Password)
	}
	words := []string{"WP.WATCH", w.client.tokenOf(w.session)}
	if w.cursor != "" {
		words = append(words, "FROM", w.cursor)
	}
	if w.quick {
		words = append(words, "QUICK")
	}
	return resp.AppendCommand(resp.AppendCommand(request, "CLIENT", "SETNAME", opts.Name), append(words, w.topics...)...)
}

// tell yields an event, unless it has no news or is of a later release's kind.
func (w *watch) tell(words []resp.Value) error {
	var e Event
	switch what := string(words[0].Text); {
	case what == "change" && len(words) >= 4:
		e = Event{Kind: EventKind(words[2].Text), Key: string(words[1].Text), Token: string(words[3].Text)}
	case what == "progress" && len(words) >= 2 && string(words[1].Text) != w.cursor:
		if e = (Event{Kind: EventProgress, Token: string(words[1].Text)}); w.cursor == "" {
			e.Kind = EventReset
		}
		w.cursor, w.failures = e.Token, 0
	default:
		return nil
	}
	if e.Cursor = w.cursor; e.Kind != EventProgress {
		if err := w.session.Merge(e.Token); err != nil {
			return err
		}
	}
	if !w.yield(e, nil) {
		return errLoopEnded
	}
	return nil
}

// patientConn fails a read that has waited for so long.
type patientConn struct {
	net.Conn
	patience time.Duration
}

func (c *patientConn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.patience)) // it fails only if reading will
	return c.Conn.Read(p)
}
