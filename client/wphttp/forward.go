package wphttp

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sender"
)

// ErrStaleToken ends a request whose handler forwarded the incoming token after its
// session had moved on. The forwarded request was not delivered.
var ErrStaleToken = errors.New("waypoint: the incoming " + client.Header +
	" header was forwarded after the session had moved on, so the callee could read stale data; give the proxy a wphttp.Transport")

// incomingMark ends the token in the header that a handler sees. Joining a new
// session changes nothing, but tells a copy of that header from an exported token.
const incomingMark = ".new"

// forwardGuard stops a copy of the incoming header from leaving the process once it
// is out of date.
//
// The header cannot follow the session, since a cache call on another goroutine
// would race with a proxy's copy of it. But net/http reports each field that it is
// about to send for a context, in time to close the connection instead. For a request
// with another context, the header is spoilt, so that the next service refuses it.
type forwardGuard struct {
	session *client.Session
	header  string   // as the handler sees it at first
	spoilt  string   // and once the session has moved on
	values  []string // of the handler's header
	moved   atomic.Bool
	cancel  context.CancelCauseFunc

	mu sync.Mutex
	// A report names no connection, so conns has all that have been handed out since
	// writing, the number of requests yet to finish their header, was last zero.
	conns   []net.Conn
	writing int
}

// tokenlessKey marks the context of a request that came without a token.
type tokenlessKey struct{}

// tokensSent returns the tokens that the caller sent, without one that an outer Handler added.
func tokensSent(r *http.Request) []string {
	tokens := r.Header[headerKey]
	if added, ok := r.Context().Value(tokenlessKey{}).(*forwardGuard); ok && added.isCopy(tokens) {
		return nil
	}
	return tokens
}

// guardForwarding returns the request for a handler to see. It has a token even at
// an entry point, or the service behind a proxy might start a session of its own.
func guardForwarding(r *http.Request, session *client.Session, token string, tokenless bool) (*http.Request, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(r.Context())
	g := &forwardGuard{session: session, header: token + incomingMark, spoilt: token + client.OutdatedMark, cancel: cancel}
	g.values = []string{g.header}
	session.Watch(func() {
		if !g.moved.Load() && g.outdated() {
			g.spoil()
			g.moved.Store(true)
		}
	})
	if tokenless {
		ctx = context.WithValue(ctx, tokenlessKey{}, g)
	}
	guarded := r.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: g.gotConn, WroteHeaderField: g.check, WroteHeaders: g.wroteHeaders,
	}))
	guarded.Header = make(http.Header, len(r.Header)+2)
	maps.Copy(guarded.Header, r.Header)
	guarded.Header[headerKey] = g.values
	guarded.Header.Set(senderKey, sender.Of(token))
	if tokenless {
		guarded.Header.Del("Te") // Firefox asks for trailers, but would not miss one that a proxy dropped
	}
	return guarded, cancel
}

// spoil may run while another branch copies the header, which no lock can prevent. The two
// texts are of one length and older than that branch, so the store changes a single word,
// and the memory model gives the branch one text or the other. Either is right for it.
//
//go:norace
func (g *forwardGuard) spoil() { g.values[0] = g.spoilt }

func (g *forwardGuard) isCopy(values []string) bool {
	return len(values) == 1 && (values[0] == g.header || values[0] == g.spoilt)
}

func (g *forwardGuard) gotConn(info httptrace.GotConnInfo) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.conns = append(g.conns, info.Conn)
	g.writing++
}

func (g *forwardGuard) wroteHeaders() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.writing--
	if g.writing == 0 {
		g.conns = nil
	}
}

func (g *forwardGuard) check(name string, values []string) {
	if !strings.EqualFold(name, client.Header) || !g.isCopy(values) || !g.outdated() {
		return
	}
	g.cancel(ErrStaleToken)
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, conn := range g.conns {
		_ = conn.Close()
	}
}

func (g *forwardGuard) outdated() bool { return !samePast(g.header, g.session.Export()) }

// samePast compares tokens as merged, since one past may be spelled in two ways.
func samePast(a, b string) bool {
	first, errFirst := client.Import(a + incomingMark)
	second, errSecond := client.Import(b + incomingMark)
	return errFirst == nil && errSecond == nil && first.Export() == second.Export()
}
