package wphttp_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// incomingHeaders returns what a handler sees of a caller with write 0, before and after its own write.
func incomingHeaders(t *testing.T) []string {
	_, both := post(sessiontest.Begin(t), t, wphttp.Transport{}, serve(t, carry(func(w http.ResponseWriter, r *http.Request) {
		before := r.Header.Get(client.Header)
		sessiontest.Write(r.Context(), t, 1)
		_, _ = io.WriteString(w, before+" "+r.Header.Get(client.Header))
	})).URL)
	return strings.Split(both, " ")
}

func TestTransportJoinsAStoredIncomingHeader(t *testing.T) {
	server := serve(t, carry(func(_ http.ResponseWriter, r *http.Request) { sessiontest.Want(r.Context(), t, 0, 2) }))
	for _, stored := range incomingHeaders(t) {
		relay := client.WithSession(t.Context(), client.NewSession())
		sessiontest.Write(relay, t, 2)
		request := testutil.Must(http.NewRequestWithContext(relay, http.MethodGet, server.URL, nil))
		request.Header.Set(client.Header, stored)
		response, err := wphttp.Transport{}.RoundTrip(request)
		testutil.NoError(t, err)
		_ = response.Body.Close()
		if sent := response.Request.Header.Get(client.Header); !strings.HasSuffix(sent, ".open") || strings.Count(sent, ".") != 1 {
			t.Errorf("sent %q, which is not one token and the copy's mark", sent)
		}
	}
}

func TestIncomingHeaderCanBeImportedAfterAWrite(t *testing.T) {
	for _, header := range incomingHeaders(t) {
		session, err := client.Import(header)
		testutil.NoError(t, err)
		testutil.NoError(t, session.MergeHeader([]string{header, header}))
		sessiontest.Want(client.WithSession(t.Context(), session), t, 0)
	}
}

func TestOnlyItsOwnSessionDropsTheMarkOfACopiedHeader(t *testing.T) {
	echo := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.Header, r.Header.Get(client.Header))
	}))
	outbox := make(chan http.Header, 2)
	service := serve(t, wphttp.Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		outbox <- r.Header.Clone()
		if r.URL.Path == "/store" {
			return
		}
		others, own := <-outbox, <-outbox
		for _, c := range []struct {
			header http.Header
			want   string
		}{{own, "new"}, {others, "new.open"}} {
			request := testutil.Must(http.NewRequestWithContext(r.Context(), http.MethodGet, echo.URL, nil))
			request.Header = c.header
			extracted := testutil.Must(client.SessionFrom(testutil.Must(client.Extract(r.Context(), c.header)))).Export()
			response, err := wphttp.Transport{}.RoundTrip(request)
			if err != nil {
				t.Error(err)
				return
			}
			_ = response.Body.Close()
			if sent := response.Header.Get(client.Header); sent != c.want || extracted != c.want {
				t.Errorf("sent %q and extracted %q, want %q", sent, extracted, c.want)
			}
		}
	}), "/"))
	for _, path := range []string{"/store", "/send"} {
		testutil.Must(read(t.Context(), http.DefaultTransport, service.URL+path))
	}
}

// Echo calls its error handler once all middleware has returned, with the innermost request and writer.
func TestAnAnswerAfterTheHandlerHasTheLatestToken(t *testing.T) {
	server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wphttp.Handler(http.HandlerFunc(func(inner http.ResponseWriter, seen *http.Request) {
			w, r = inner, seen
			sessiontest.Write(seen.Context(), t, 1)
		}), "/").ServeHTTP(w, r)
		sessiontest.Write(r.Context(), t, 2)
		w.WriteHeader(http.StatusConflict)
	}))
	response, err := http.DefaultTransport.RoundTrip(testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)))
	testutil.NoError(t, err)
	defer response.Body.Close()
	sessiontest.Want(testutil.Must(client.Extract(t.Context(), response.Header)), t, 1, 2)
	if cookies := response.Cookies(); len(cookies) != 1 || cookies[0].Name != "wp."+response.Header.Get(client.Header) {
		t.Errorf("got the cookies %v", cookies)
	}
}
