package wphttp_test

// These tests show bugs that are still open. Each is expected to fail, and is then skipped.

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func expectFailure(t *testing.T, failed bool, bug string) {
	t.Helper()
	if failed {
		t.Skip("expected to fail: " + bug)
	}
	t.Error("this passes now, so make it an ordinary test")
}

// relay forwards a request with this header and no context, and drops its response's trailers.
func relay(t *testing.T, w http.ResponseWriter, header http.Header, url string) {
	out := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
	out.Header = header
	response, err := http.DefaultClient.Do(out)
	if err != nil {
		t.Error(err)
		return
	}
	defer response.Body.Close()
	maps.Copy(w.Header(), response.Header)
	w.WriteHeader(response.StatusCode)
	_, _ = io.Copy(w, response.Body)
}

func TestProxyThatCopiesTheHeaderBeforeItWrites(t *testing.T) {
	upstream := serve(t, carry(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.Header.Get(client.Header)) }))
	gateway := serve(t, carry(func(w http.ResponseWriter, r *http.Request) {
		header := r.Header.Clone()
		sessiontest.Write(r.Context(), t, 1)
		relay(t, w, header, upstream.URL)
	}))
	seen, _ := read(client.WithSession(t.Context(), client.NewSession()), wphttp.Transport{}, gateway.URL)
	expectFailure(t, strings.HasPrefix(seen, "new"), "nothing sees a copy leave without the request's context")
}

func TestBrowserLearnsOfAWriteInAnEventStream(t *testing.T) {
	server := serve(t, wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		answers["in a stream"].answer(w, func() { sessiontest.Write(r.Context(), t, 1) })
	}), "/"))
	_, err := read(t.Context(), http.DefaultTransport, server.URL)
	expectFailure(t, err == nil, "only a header can set a cookie, and an EventSource would not notice a failure")
}

func TestLongDocumentArrivesThoughItIsCachedAfterwards(t *testing.T) {
	server := serve(t, carry(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "ticket.pdf", time.Time{}, strings.NewReader(long))
		sessiontest.Write(r.Context(), t, 1)
	}))
	_, err := read(sessiontest.Begin(t), wphttp.Transport{}, server.URL)
	expectFailure(t, err != nil, "it is too long to hold, and in HTTP/1 no trailer follows a Content-Length")
}

func TestImportRefusesAnOutdatedHeaderFromAProxy(t *testing.T) {
	upstream := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if session, err := client.Import(r.Header.Get(client.Header)); err == nil {
			w.Header().Set(client.Header, session.Export())
			_, _ = io.WriteString(w, "taken")
		}
	}))
	gateway := serve(t, carry(func(w http.ResponseWriter, r *http.Request) {
		sessiontest.Write(r.Context(), t, 1)
		relay(t, w, r.Header, upstream.URL)
	}))
	seen, _ := read(sessiontest.Begin(t), wphttp.Transport{}, gateway.URL)
	expectFailure(t, seen == "taken", "its text is that of a request's own header, which Import must take")
}

func TestCallerHasAStreamsTokenWithItsDocument(t *testing.T) {
	session := client.NewSession()
	writingStreamer(t, 0).decode(client.WithSession(t.Context(), session), t)
	expectFailure(t, session.Export() == "new", "only the body's end shows that no more of it will come")
}

func TestAWholeStreamedAnswerDoesNotWaitForItsHandlerInHTTP2(t *testing.T) {
	expectAWaitForTheHandler(t, "o", "k")
}

func TestALongDocumentThatIsFlushedWholeDoesNotWaitForItsHandlerInHTTP2(t *testing.T) {
	expectAWaitForTheHandler(t, long)
}

func expectAWaitForTheHandler(t *testing.T, parts ...string) {
	length := len(strings.Join(parts, ""))
	server := httptest.NewUnstartedServer(carry(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(length))
		for _, part := range parts {
			_, _ = io.WriteString(w, part)
			_ = http.NewResponseController(w).Flush()
		}
		<-r.Context().Done()
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	request := testutil.Must(http.NewRequestWithContext(sessiontest.Begin(t), http.MethodGet, server.URL, nil))
	response, err := wphttp.Transport{Base: server.Client().Transport}.RoundTrip(request)
	testutil.NoError(t, err)
	time.AfterFunc(200*time.Millisecond, server.CloseClientConnections)
	_, err = io.ReadFull(response.Body, make([]byte, length))
	_ = response.Body.Close()
	expectFailure(t, err != nil, "net/http sends a trailer only when the handler returns")
}

func TestTokenStaysShortThoughACalleeDropsTheSender(t *testing.T) {
	origin := restarting(t)
	server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Waypoint-Sender")
		origin.ServeHTTP(w, r)
	}))
	ctx := sessiontest.Begin(t)
	for range 20 {
		testutil.Must(read(ctx, wphttp.Transport{}, server.URL))
	}
	expectFailure(t, len(testutil.Must(client.SessionFrom(ctx)).Export()) > 171, "its response looks like a cache's copy")
}
