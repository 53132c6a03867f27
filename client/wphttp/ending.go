package wphttp

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"

	"github.com/waypoint-cache/waypoint/client"
)

// end is called as the handler returns. It aborts a stream that cannot be covered.
func (r *reply) end() {
	r.unanswered = !r.released() && r.header == nil
	r.leftToEcho = r.unanswered && isInsideEcho(r.w)
	fixedNow := !r.released() && !r.unanswered
	r.release(atEnd)
	ctx, err := r.request.Context(), r.cover()
	if ctx.Value(http.ServerContextKey) == nil { // a test records the response
		return
	}
	if (fixedNow || r.leftToEcho) && !client.InRequest(ctx) { // an outer layer's token is yet to come
		var open *client.Stream
		if r.leftToEcho {
			open = r.stream
		}
		r.session.Answered(ctx, open)
	}
	if err == nil {
		return
	}
	if ctx.Err() == nil {
		slog.ErrorContext(ctx, "aborted a response", "method", r.request.Method, "error", err)
	}
	controller := http.NewResponseController(r.w)
	_ = controller.Flush() // a caller that has got nothing may send the request again
	if !r.request.ProtoAtLeast(1, 1) {
		reset(controller)
	}
	runtime.Goexit() // net/http takes it as it does ErrAbortHandler, but no middleware can recover from it
}

// refresh comes before a response that begins once the handler has returned, as from Echo's error
// handler. The header has yet to leave, so it gets the token as it stands now.
func (r *reply) refresh() {
	if !r.unanswered {
		return
	}
	live := r.w.Header()
	live["Set-Cookie"], live[headerKey] = without(live["Set-Cookie"], r.cookies), without(live[headerKey], []string{r.sentToken})
	live.Del(senderKey)
	r.unanswered, r.sentToken = false, ""
	r.release(atEnd)
}

// reset is for HTTP/1.0, where closing the connection would end the body cleanly.
func reset(controller *http.ResponseController) {
	conn, _, err := controller.Hijack()
	if err != nil {
		return
	}
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	} else { // only TCP has resets, so wait until the caller gives up
		_, _ = io.Copy(io.Discard, conn)
	}
	_ = conn.Close()
}
