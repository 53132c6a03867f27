package wpotel_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"go.opentelemetry.io/otel/baggage"
	"go.opentelemetry.io/otel/propagation"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/internal/sessiontest"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/client/wpotel"
)

func TestLatestTokenRidesThroughAStockHop(t *testing.T) {
	ours, stock := wpotel.Baggage{}, propagation.Baggage{}
	ctx := ours.Extract(t.Context(), propagation.MapCarrier{"baggage": "tenant=acme,waypoint-token=new"})
	sessiontest.Write(ctx, t, 1)
	sent := propagation.MapCarrier{}
	ours.Inject(ctx, sent)

	relayed := propagation.MapCarrier{}
	stock.Inject(stock.Extract(t.Context(), sent), relayed)

	ctx = ours.Extract(t.Context(), relayed)
	sessiontest.Want(ctx, t, 1)
	if tenant := baggage.FromContext(ctx).Member("tenant").Value(); tenant != "acme" {
		t.Errorf("tenant = %q", tenant)
	}
}

func TestMissingOrBadTokenLeavesNoSession(t *testing.T) {
	for _, header := range []string{"", "waypoint-token=junk"} {
		ctx := wpotel.Baggage{}.Extract(sessiontest.Begin(t), propagation.MapCarrier{"baggage": header})
		if _, err := client.SessionFrom(ctx); !errors.Is(err, client.ErrNoSession) {
			t.Errorf("%q: %v", header, err)
		}
	}
}

// extracting does what otelhttp's handler does.
func extracting(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(wpotel.Baggage{}.Extract(r.Context(), propagation.HeaderCarrier(r.Header))))
	})
}

func TestBaggageAndHeaderAreOneSession(t *testing.T) {
	for order, wrap := range map[string]func(http.Handler) http.Handler{
		"inside":  func(h http.Handler) http.Handler { return wphttp.Handler(extracting(h), "/") },
		"outside": func(h http.Handler) http.Handler { return extracting(wphttp.Handler(h, "/")) },
	} {
		for name, sent := range map[string][]int{"neither": nil, "header": {0}, "baggage": {1}, "both": {0, 1}} {
			t.Run(order+"/"+name, func(t *testing.T) {
				request, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
				for _, n := range sent {
					ctx := client.WithSession(t.Context(), client.NewSession())
					sessiontest.Write(ctx, t, n)
					if n == 1 {
						wpotel.Baggage{}.Inject(ctx, propagation.HeaderCarrier(request.Header))
					} else if err := client.Inject(ctx, request.Header); err != nil {
						t.Fatal(err)
					}
				}
				wrap(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
					sessiontest.Want(r.Context(), t, sent...)
					sessiontest.Write(r.Context(), t, 2)
				})).ServeHTTP(w, request)
				back, err := client.Extract(t.Context(), w.Result().Header)
				if err != nil {
					t.Fatal(err)
				}
				sessiontest.Want(back, t, append(sent, 2)...)
			})
		}
	}
}

func members(count, bytes int) string {
	var all []string
	for i := range count {
		all = append(all, fmt.Sprintf("k%03d=%s", i, strings.Repeat("v", bytes-5)))
	}
	return strings.Join(all, ",")
}

func TestTokenOutlastsFullBaggage(t *testing.T) {
	ours, stock := wpotel.Baggage{}, propagation.Baggage{}
	for others, kept := range map[string]int{members(63, 8): 63, members(64, 8): 63, members(8, 1023): 7, members(1, 8192): 0} {
		for range 50 { // members come in a random order
			sent, relayed := propagation.MapCarrier{}, propagation.MapCarrier{}
			ours.Inject(stock.Extract(sessiontest.Begin(t), propagation.MapCarrier{"baggage": others}), sent)
			stock.Inject(stock.Extract(t.Context(), sent), relayed)
			ctx := ours.Extract(t.Context(), relayed)
			sessiontest.Want(ctx, t, 0)
			if got := baggage.FromContext(ctx).Len() - 1; got != kept {
				t.Fatalf("%d other members came through, want %d", got, kept)
			}
		}
	}
}

func TestTokensAreFoundBeyondTheLimits(t *testing.T) {
	var tokens [2]string
	for n := range tokens {
		session := client.NewSession()
		sessiontest.Write(client.WithSession(t.Context(), session), t, n)
		tokens[n] = session.Export()
	}
	header := http.Header{"Baggage": {members(100, 100) + ", waypoint-token = " + tokens[0] + ";property", "waypoint-token=" + tokens[1]}}
	sessiontest.Want(wpotel.Baggage{}.Extract(t.Context(), propagation.HeaderCarrier(header)), t, 0, 1)
}

func TestBadTokenStartsNoSessionAtAnEntryPoint(t *testing.T) {
	request, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
	request.Header.Set("baggage", "waypoint-token=junk")
	extracting(wphttp.Handler(http.NotFoundHandler(), "/")).ServeHTTP(w, request)
	if w.Code != http.StatusBadRequest {
		t.Errorf("got %d", w.Code)
	}
}
