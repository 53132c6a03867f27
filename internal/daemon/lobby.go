package daemon

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

const (
	maxHTTPConnections = 256
	// maxHTTPRequests leaves the other connections for health checks.
	maxHTTPRequests = maxHTTPConnections / 2
)

// lobby bounds HTTP connections without making a new one wait, since it may be
// a health check. At the limit, the one that has been quiet longest is closed.
// Only a request that got past the guard keeps a connection from that.
type lobby struct {
	mu sync.Mutex // guards the rest
	// waiting is in order of last use, and lacks those that are working.
	waiting []net.Conn
	working int
}

type connKey struct{}

// enter is a Server's ConnContext.
func (l *lobby) enter(ctx context.Context, c net.Conn) context.Context {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, c)
	if len(l.waiting)+l.working > maxHTTPConnections {
		oldest := l.waiting[0]
		l.remove(oldest)
		if secured, ok := oldest.(*tls.Conn); ok {
			oldest = secured.NetConn() // a farewell could block
		}
		oldest.Close()
	}
	return context.WithValue(ctx, connKey{}, c)
}

// note is a Server's ConnState.
func (l *lobby) note(c net.Conn, state http.ConnState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.remove(c) && state != http.StateClosed {
		l.waiting = append(l.waiting, c)
	}
}

func (l *lobby) remove(c net.Conn) (found bool) {
	i := slices.Index(l.waiting, c)
	if i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
	}
	return i >= 0
}

// beginWork keeps a request's connection open until endWork, if there is room.
func (l *lobby) beginWork(request context.Context) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	room := l.working < maxHTTPRequests && l.remove(request.Value(connKey{}).(net.Conn))
	if room {
		l.working++
	}
	return room
}

func (l *lobby) endWork(request context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting, l.working = append(l.waiting, request.Value(connKey{}).(net.Conn)), l.working-1
}
