package wphttp_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// These show bugs that are still open; see open_test.go.

// closeBeforeTheEnd closes a stream whose end comes a second after its document.
func closeBeforeTheEnd(t *testing.T) (missed bool, took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		session, began := client.NewSession(), time.Now()
		err := writingStreamer(t, time.Second).decode(client.WithSession(t.Context(), session), t).Close()
		missed, took = err == nil && session.Export() == "new", time.Since(began)
	})
	return missed, took
}

func TestCloseTakesALateTokenOrGivesAnError(t *testing.T) {
	missed, _ := closeBeforeTheEnd(t)
	expectFailure(t, missed, "it looks like a stream that goes on")
}

func TestCloseOfAQuietStreamIsPrompt(t *testing.T) {
	_, took := closeBeforeTheEnd(t)
	expectFailure(t, took >= 250*time.Millisecond, "it looks like a stream that is about to end")
}
