package wphttp_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
)

func call(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Transport: wphttp.Transport{}}).Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestParallelBranchesComeBackHoweverTheyAnswer(t *testing.T) {
	answers := []func(http.ResponseWriter){
		1: func(http.ResponseWriter) {},
		2: func(w http.ResponseWriter) { _, _ = w.Write([]byte("ok")) },
		3: func(w http.ResponseWriter) { _, _ = io.WriteString(w, "ok") },
		4: func(w http.ResponseWriter) { http.Error(w, "sold out", http.StatusConflict) },
		5: func(w http.ResponseWriter) { _ = http.NewResponseController(w).Flush() },
		6: func(w http.ResponseWriter) { _, _ = io.Copy(w, io.LimitReader(strings.NewReader("ok"), 2)) },
	}
	server := httptest.NewServer(wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := strconv.Atoi(r.URL.Path[1:])
		w.WriteHeader(http.StatusEarlyHints)
		sessiontest.Write(r.Context(), t, n)
		answers[n](w)
	})))
	defer server.Close()
	ctx := sessiontest.Begin(t)
	var wg sync.WaitGroup
	for n := 1; n < len(answers); n++ {
		wg.Go(func() {
			if err := call(ctx, fmt.Sprint(server.URL, "/", n)); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	sessiontest.Want(ctx, t, 0, 1, 2, 3, 4, 5, 6)
}

func TestHandlerContinuesTheCallersSession(t *testing.T) {
	server := httptest.NewServer(wphttp.Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		sessiontest.Want(r.Context(), t, 0)
	}), "/"))
	defer server.Close()
	if err := call(sessiontest.Begin(t), server.URL); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyEntryPointsGoWithoutAToken(t *testing.T) {
	handler := wphttp.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), "POST /search")
	for _, c := range []struct {
		method, path string
		tokens       []string
		want         string
	}{
		{"POST", "/search", nil, ""},
		{"GET", "/search", nil, "header is missing"},
		{"POST", "/pay", nil, "header is missing"},
		{"POST", "/pay", []string{"new, new", "new"}, ""},
		{"POST", "/search", []string{""}, "empty"},
		{"POST", "/search", []string{"new", "junk"}, "damaged"},
	} {
		request, w := httptest.NewRequestWithContext(t.Context(), c.method, c.path, nil), httptest.NewRecorder()
		request.Header["Waypoint-Token"] = c.tokens
		handler.ServeHTTP(w, request)
		if (w.Code == http.StatusOK) != (c.want == "") || !strings.Contains(w.Body.String(), c.want) {
			t.Errorf("%v: got %d %s", c, w.Code, w.Body)
		}
	}
}

func TestTransportNoticesADroppedToken(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		code, _ := strconv.Atoi(r.URL.Path[1:])
		w.WriteHeader(code)
	}))
	defer server.Close()
	if err := call(t.Context(), server.URL+"/200"); !errors.Is(err, client.ErrNoSession) {
		t.Errorf("with no session: %v", err)
	}
	if err := call(sessiontest.Begin(t), server.URL+"/200"); !errors.Is(err, client.ErrNoToken) {
		t.Errorf("with no token back: %v", err)
	}
	if err := call(sessiontest.Begin(t), server.URL+"/502"); err != nil {
		t.Errorf("a proxy's error was hidden by: %v", err)
	}
}
