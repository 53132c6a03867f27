package wphttp_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
)

// answered serves a request as a framework does whose own code follows the middleware's, like Echo's error
// handler. It returns the handler's context, and what the server calls once all that code has run.
func answered(t *testing.T, layers func(http.Handler) http.Handler) (handlers context.Context, end func()) {
	request, end := context.WithCancel(context.WithValue(t.Context(), http.ServerContextKey, new(http.Server)))
	wphttp.Handler(layers(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handlers = r.Context()
		w.WriteHeader(http.StatusAccepted)
	})), "/").ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(request, http.MethodPost, "/", nil))
	return handlers, end
}

func alone(h http.Handler) http.Handler { return h }

func TestARequestsOwnWriteBehindItsTokenIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, _ := newFares(t)
		ctx, end := answered(t, alone)
		defer end()
		if err := cache.Set(ctx, "fare", []byte("399"), 0); !errors.Is(err, client.ErrLateCall) {
			t.Errorf("got %v", err)
		}
		cache.Settle()
		cache.want(ctx, "")
	})
}

func TestAWriteInTheBackgroundWaitsForTheRequestsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, _ := newFares(t)
		ctx, end := answered(t, alone)
		time.AfterFunc(10*time.Millisecond, end)
		ctx = context.WithoutCancel(ctx)
		cache.set(ctx, "399")
		cache.want(ctx, "399")
	})
}

func TestAWriteBetweenTwoLayersOfTheMiddlewareIsMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, _ := newFares(t)
		ctx, end := answered(t, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				wphttp.Handler(next, "/").ServeHTTP(w, r)
				cache.set(r.Context(), "399")
			})
		})
		defer end()
		cache.want(ctx, "399")
	})
}
