package wphttp_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestCloseReportsAStreamThatWasBrokenOffAfterItsDocument(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		decoded := make(chan struct{})
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Waypoint-Token", "new")
			_, _ = io.WriteString(w, "{}")
			_ = http.NewResponseController(w).Flush()
			<-decoded
			panic(http.ErrAbortHandler)
		}))
		server.EnableHTTP2 = http2
		server.StartTLS()
		defer server.Close()
		request := testutil.Must(http.NewRequestWithContext(sessiontest.Begin(t), http.MethodGet, server.URL, nil))
		response, err := wphttp.Transport{Base: server.Client().Transport}.RoundTrip(request)
		testutil.NoError(t, err)
		testutil.Must(io.ReadFull(response.Body, make([]byte, 2)))
		if close(decoded); http2 {
			_, _ = response.Body.Read(make([]byte, 1)) // a decoder drops an error that comes with its last bytes
		} else {
			server.Close() // it waits for the handler
		}
		if err := response.Body.Close(); err == nil {
			t.Errorf("it was closed with no error (HTTP/2: %v)", http2)
		}
	}
}

func TestCloseGivesNoErrorToACallerThatHasLeft(t *testing.T) {
	server := httptest.NewServer(carry(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	ctx, leave := context.WithCancelCause(sessiontest.Begin(t))
	response, err := wphttp.Transport{}.RoundTrip(testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)))
	testutil.NoError(t, err)
	leave(io.ErrNoProgress)
	_, _ = io.ReadAll(response.Body)
	testutil.NoError(t, response.Body.Close())
}

// A proxy that flushes ends its own response with that byte.
func TestLastByteOfAKnownLengthBringsTheTokenInHTTP2(t *testing.T) {
	server := httptest.NewUnstartedServer(carry(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "2")
		_, _ = io.WriteString(w, "o")
		if r.URL.Path == "/streams" {
			_ = http.NewResponseController(w).Flush()
		}
		sessiontest.Write(r.Context(), t, 1)
		_, _ = io.WriteString(w, "k")
		if r.URL.Path == "/works-on" {
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	for _, path := range []string{"/streams", "/works-on"} {
		ctx := sessiontest.Begin(t)
		request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, server.URL+path, nil))
		response, err := wphttp.Transport{Base: server.Client().Transport}.RoundTrip(request)
		testutil.NoError(t, err)
		_, err = io.ReadFull(response.Body, make([]byte, 2))
		sessiontest.Want(ctx, t, 0, 1)
		_ = response.Body.Close()
		testutil.NoError(t, err)
	}
}

func TestASlowDownloadBeginsBeforeItsEndInHTTP2(t *testing.T) {
	server := httptest.NewUnstartedServer(carry(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(2*len(long)))
		_, _ = io.WriteString(w, long)
		<-r.Context().Done()
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	ctx, cancel := context.WithTimeout(sessiontest.Begin(t), 30*time.Second)
	defer cancel()
	request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil))
	response, err := wphttp.Transport{Base: server.Client().Transport}.RoundTrip(request)
	testutil.NoError(t, err)
	_ = response.Body.Close()
}
