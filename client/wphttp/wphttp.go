// Package wphttp carries a Waypoint session over HTTP, in the Waypoint-Token
// header of each request and back in that of its response.
//
// Wrap a service's handler with Handler, and give the http.Client that calls
// other services a Transport. Then pass the request's context along as usual.
package wphttp

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/felixge/httpsnoop"

	"github.com/waypoint-cache/waypoint/client"
)

// Handler gives each request's context the caller's session, and answers with
// the session's token as it stands when the response begins. So finish the
// cache calls that the caller must see before writing the response.
//
// A request with a bad token, or with none, gets 400 Bad Request. Only one that
// matches an entry point, a pattern as for http.ServeMux, may come without a
// token; it starts a new session.
func Handler(next http.Handler, entryPoints ...string) http.Handler {
	entries := http.NewServeMux()
	for _, pattern := range entryPoints {
		entries.Handle(pattern, next)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		session := client.NewSession()
		err := session.MergeHeader(r.Header.Values(client.Header))
		if errors.Is(err, client.ErrNoToken) {
			if _, pattern := entries.Handler(r); pattern != "" {
				err = nil
			} else {
				err = fmt.Errorf("%w, and this is no entry point; send the task's token", err)
			}
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply := &reply{header: w.Header(), session: session}
		next.ServeHTTP(reply.wrap(w), r.WithContext(client.WithSession(r.Context(), session)))
		reply.begin()
	})
}

// reply sets the token at the last moment before the response's header is sent.
type reply struct {
	header  http.Header
	session *client.Session
	begun   bool
}

func (r *reply) begin() {
	if !r.begun {
		r.begun = true
		r.header.Set(client.Header, r.session.Export())
	}
}

func (r *reply) wrap(w http.ResponseWriter) http.ResponseWriter {
	return httpsnoop.Wrap(w, httpsnoop.Hooks{
		WriteHeader: func(next httpsnoop.WriteHeaderFunc) httpsnoop.WriteHeaderFunc {
			return func(code int) {
				if code >= http.StatusOK {
					r.begin()
				}
				next(code)
			}
		},
		Write: func(next httpsnoop.WriteFunc) httpsnoop.WriteFunc {
			return func(b []byte) (int, error) { r.begin(); return next(b) }
		},
		ReadFrom: func(next httpsnoop.ReadFromFunc) httpsnoop.ReadFromFunc {
			return func(src io.Reader) (int64, error) { r.begin(); return next(src) }
		},
		Flush: func(next httpsnoop.FlushFunc) httpsnoop.FlushFunc {
			return func() { r.begin(); next() }
		},
	})
}

// Transport sends the token of the session in each request's context, and
// merges the response's token into that session. Parallel requests may share a
// session. Use it only for services that carry the token.
//
// A request whose context has no session fails with client.ErrNoSession. A 2xx
// response without a token fails with client.ErrNoToken, since the caller could
// miss what the service wrote. Other responses may come from a proxy, and pass.
type Transport struct {
	// Base makes the requests; nil means http.DefaultTransport.
	Base http.RoundTripper
}

// RoundTrip implements http.RoundTripper.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	session, err := client.SessionFrom(request.Context())
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	request = request.Clone(request.Context())
	request.Header.Set(client.Header, session.Export())
	if t.Base == nil {
		t.Base = http.DefaultTransport
	}
	response, err := t.Base.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	err = session.MergeHeader(response.Header.Values(client.Header))
	if err == nil || errors.Is(err, client.ErrNoToken) && response.StatusCode/100 != 2 {
		return response, nil
	}
	_ = response.Body.Close()
	return nil, fmt.Errorf("in the response (%s): %w", response.Status, err)
}
