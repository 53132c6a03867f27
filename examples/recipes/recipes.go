// Package recipes is the code of docs/use/recipes.md. Its tests run each recipe on a cluster of two regions.
package recipes

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// Database has the fares.
type Database interface {
	Fare(ctx context.Context, flight string) ([]byte, error)
	SetFare(ctx context.Context, flight string, fare []byte) error
}

// Fare reads through the cache.
func Fare(ctx context.Context, cache *client.Client, db Database, flight string) ([]byte, error) {
	return cache.GetOrLoad(ctx, "fare:"+flight, time.Hour, func(ctx context.Context) ([]byte, error) {
		return db.Fare(ctx, flight)
	})
}

// ChangeFare commits first, and then deletes the key.
func ChangeFare(ctx context.Context, cache *client.Client, db Database, flight string, fare []byte) error {
	if err := db.SetFare(ctx, flight, fare); err != nil {
		return err
	}
	return cache.Del(ctx, "fare:"+flight)
}

// Hold reports whether the booking has the seat. It is safe to call again.
func Hold(ctx context.Context, cache *client.Client, seat, booking string) (bool, error) {
	holder, err := cache.GetOrSet(ctx, "hold:"+seat, []byte(booking), 10*time.Minute)
	return err == nil && string(holder) == booking, err
}

// Release ends this booking's hold, and never another's.
func Release(ctx context.Context, cache *client.Client, seat, booking string) error {
	_, err := cache.CompareAndDel(ctx, "hold:"+seat, []byte(booking))
	return err
}

// Bank charges a card once for each idempotency key.
type Bank interface {
	Charge(ctx context.Context, idempotencyKey string) error
}

// ErrOtherPayment refuses a second payment of one booking.
var ErrOtherPayment = errors.New("the booking has another payment")

// Pay lets only one of a booking's payments reach the bank. It is safe to call again.
func Pay(ctx context.Context, cache *client.Client, bank Bank, booking, payment string) error {
	first, err := cache.GetOrSet(ctx, "payment:"+booking, []byte(payment), 24*time.Hour)
	if err != nil {
		return err
	}
	if string(first) != payment {
		return ErrOtherPayment
	}
	return bank.Charge(ctx, payment)
}

// AddToCart counts an item, and keeps the cart for a day from now.
func AddToCart(ctx context.Context, cache *client.Client, customer, item string) error {
	_, err := cache.Eval(ctx, "cart:"+customer, `
		redis.call('HINCRBY', KEYS[1], ARGV[1], 1)
		redis.call('EXPIRE', KEYS[1], 86400)`, item)
	return err
}

// Cart returns the count of each item.
func Cart(ctx context.Context, cache *client.Client, customer string) (map[string][]byte, error) {
	return cache.HGetAll(ctx, "cart:"+customer)
}

// MaySearch allows a customer so many searches in an hour, in all regions together.
func MaySearch(ctx context.Context, cache *client.Client, customer string, limit int64) (bool, error) {
	searches, err := cache.Incr(ctx, "searches:"+customer, 1, time.Hour)
	return err == nil && searches <= limit, err
}

// OnPaid handles the bank's webhook. It returns the cart that was paid for.
func OnPaid(ctx context.Context, cache *client.Client, customer string) (map[string][]byte, error) {
	ctx = client.WithSession(ctx, client.NewSession())
	if err := cache.Sync(ctx); err != nil {
		return nil, err
	}
	return Cart(ctx, cache, customer)
}

// PushFare sends a browser a flight's fare as server-sent events, now and after each change.
func PushFare(w http.ResponseWriter, r *http.Request, cache *client.Client, flight string) error {
	session := client.NewSession()
	ctx := client.WithSession(r.Context(), session)
	w.Header().Set("Content-Type", "text/event-stream")
	for event, err := range cache.Watch(ctx, client.WatchOptions{Keys: []string{"live:" + flight}}) {
		if err != nil {
			return err
		} else if event.Kind == client.EventProgress {
			continue
		}
		fare, _, err := cache.Get(ctx, "live:"+flight)
		if err != nil {
			return err
		}
		_, _ = fmt.Fprintf(w, "data: %s %s\n\n", fare, session.Export()) // Flush reports a failure
		if err := http.NewResponseController(w).Flush(); err != nil {
			return err
		}
	}
	return nil
}

// FareAtCheckout returns the fare that a browser was pushed with this token, or a later one.
func FareAtCheckout(ctx context.Context, cache *client.Client, flight, token string) ([]byte, error) {
	session, err := client.SessionFrom(ctx)
	if err != nil {
		return nil, err
	} else if err := session.Merge(token); err != nil {
		return nil, err
	}
	fare, _, err := cache.Get(ctx, "live:"+flight)
	return fare, err
}
