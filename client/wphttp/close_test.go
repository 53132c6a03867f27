package wphttp_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// streamer answers with a document, and after a pause with its trailer.
type streamer struct {
	pause   time.Duration
	trailer http.Header
}

func (s streamer) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		_, _ = io.WriteString(w, `["held"]`)
		select {
		case <-time.After(s.pause):
		case <-r.Context().Done():
		}
		_, _ = io.WriteString(w, "\n")
		_ = w.Close()
	}()
	header := http.Header{"Waypoint-Token": {"new"}, "Waypoint-Trailer": {"follows"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: body, Trailer: s.trailer}, nil
}

// writingStreamer's trailer has write 1.
func writingStreamer(t *testing.T, pause time.Duration) streamer {
	callee := sessiontest.Begin(t)
	sessiontest.Write(callee, t, 1)
	return streamer{pause, http.Header{"Waypoint-Token": {testutil.Must(client.SessionFrom(callee)).Export()}}}
}

// decode reads just the document.
func (s streamer) decode(ctx context.Context, t *testing.T) io.ReadCloser {
	response, err := wphttp.Transport{Base: s}.RoundTrip(testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+t.Name(), nil)))
	testutil.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	testutil.NoError(t, json.NewDecoder(response.Body).Decode(new(any)))
	return response.Body
}

func TestCloseTakesTheTrailerAfterADocument(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := sessiontest.Begin(t)
		testutil.NoError(t, writingStreamer(t, 100*time.Millisecond).decode(ctx, t).Close())
		sessiontest.Want(ctx, t, 0, 1)
	})
}

func TestCloseReportsABadTrailer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := streamer{trailer: http.Header{"Waypoint-Token": {"damaged"}}}.decode(sessiontest.Begin(t), t)
		if err := body.Close(); !errors.Is(err, client.ErrBadToken) {
			t.Errorf("got %v", err)
		}
	})
}

func TestCloseLeavesAStreamThatGoesOn(t *testing.T) {
	for reading, limit := range map[bool]time.Duration{false: 250 * time.Millisecond, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			body, began := streamer{pause: time.Hour}.decode(sessiontest.Begin(t), t), time.Now()
			if reading {
				go func() { _, _ = io.ReadAll(body) }()
				synctest.Wait()
			}
			if err := body.Close(); err != nil || time.Since(began) > limit {
				t.Errorf("got %v after %v", err, time.Since(began))
			}
		})
	}
}

func TestCloseLeavesATaskMostOfItsTime(t *testing.T) {
	for pause, want := range map[time.Duration]error{10 * time.Millisecond: nil, time.Hour: client.ErrNoToken} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(sessiontest.Begin(t), 200*time.Millisecond)
			defer cancel()
			body, began := writingStreamer(t, pause).decode(ctx, t), time.Now()
			if err := body.Close(); !errors.Is(err, want) || time.Since(began) > 50*time.Millisecond {
				t.Errorf("got %v after %v", err, time.Since(began))
			}
		})
	}
}
