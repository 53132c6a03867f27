package wphttp

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"
)

// ErrLateCall is logged for a response that was broken off, since its session had moved
// on after the header and no trailer could tell the caller.
var ErrLateCall = errors.New("waypoint: the session moved on after the response had begun, and the caller takes no trailer; " +
	"use the cache before the response begins, or in a Fork of the session")

// finish ends the caller's wait for the body: with a trailer if it was promised one, or
// else by breaking the response off if the session has moved on since the header.
func (r *reply) finish() {
	first := !r.finished
	r.finished = true
	live := r.w.Header()
	// Without a trailer, the caller fails as it would if this proxy had no middleware.
	dropped := r.relays && len(live[trailerKey]) == 0
	token := r.join(slices.Concat(live[headerKey], live[trailerKey]))
	if (token != r.sentToken || r.promised) && !dropped {
		live[trailerKey] = []string{token}
	}
	if first && r.awaitsToken && !r.promised && token != r.sentToken && !samePast(token, r.sentToken) {
		r.breakOff()
		return
	}
	if first && r.promised {
		// Compression may have left net/http so little that it would still give a Content-Length.
		_ = http.NewResponseController(r.w).Flush()
	}
	if first && r.lastByte != nil {
		_, _ = r.w.Write(r.lastByte) // the caller notices if this fails
	}
}

// takesTrailer goes by the TE header, which a proxy that drops trailers should not pass on.
func (r *reply) takesTrailer() bool {
	chunked := r.request.ProtoAtLeast(1, 1) && r.bytesLeft < 0
	asked := strings.Contains(strings.ToLower(strings.Join(r.request.Header["Te"], ",")), "trailers")
	return r.browser == nil && asked && (chunked || r.request.ProtoAtLeast(2, 0))
}

func (r *reply) breakOff() {
	r.brokenOff = true
	ctx := r.request.Context()
	if ctx.Value(http.ServerContextKey) == nil { // a test records it
		return
	}
	if !errors.Is(ctx.Err(), context.Canceled) { // as when the caller has left
		slog.ErrorContext(ctx, "broke off a response", "method", r.request.Method, "error", ErrLateCall)
	}
	controller := http.NewResponseController(r.w)
	_ = controller.Flush() // a caller that has got nothing may send the request again
	conn, _, err := controller.Hijack()
	if err != nil {
		_ = controller.SetWriteDeadline(time.Unix(1, 0)) // resets a stream of HTTP/2 at once
		r.mustAbort = true
		return
	}
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok && !r.request.ProtoAtLeast(1, 1) {
		_ = tcp.SetLinger(0) // in HTTP/1.0, a connection that is closed ends the body
	}
	_ = conn.Close()
}

// hasBody reports whether a response with this status goes on after its header.
func hasBody(request *http.Request, status int) bool {
	return request.Method != http.MethodHead &&
		!slices.Contains([]int{http.StatusSwitchingProtocols, http.StatusNoContent, http.StatusNotModified}, status)
}

// isSubscription reports whether a browser reads the response with an EventSource. That
// reconnects however the response ends, so it would not notice a failure.
func isSubscription(request *http.Request, response http.Header) bool {
	return request.Method == http.MethodGet && strings.HasPrefix(response.Get("Content-Type"), "text/event-stream")
}
