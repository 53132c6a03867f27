package recipes

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestTheManualShowsThisCode(t *testing.T) {
	page, source := testutil.Must(os.ReadFile("../../docs/use/recipes.md")), string(testutil.Must(os.ReadFile("recipes.go")))
	shown := 0
	for _, block := range regexp.MustCompile("(?s)```go\n(.*?)```").FindAllSubmatch(page, -1) {
		if shown += strings.Count(string(block[1]), "\nfunc "); !strings.Contains(source, string(block[1])) {
			t.Errorf("recipes.go lacks:\n%s", block[1])
		}
	}
	if all := strings.Count(source, "\nfunc "); shown != all {
		t.Errorf("the page shows %d of %d functions", shown, all)
	}
}

// kitchen is one recipe's test. Its context has a session that is under way, so no load turns it away.
type kitchen struct {
	*testing.T
	session    *client.Session
	east, west *client.Client
}

func TestRecipes(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true, Homed: []string{"hold:", "payment:", "cart:", "searches:"}})
	dial := func(region string) *client.Client {
		cache := testutil.Must(client.Dial(t.Context(), client.Options{Addrs: cluster.File().Addrs(region), Timeout: 50 * time.Second, FallbackAfter: time.Minute}))
		t.Cleanup(func() { _ = cache.Close() })
		return cache
	}
	east, west, begun := dial("us-east"), dial("us-west"), client.NewSession()
	testutil.Eventually(t, "a session begins", func() bool { return east.Del(client.WithSession(t.Context(), begun), "any") == nil })
	for name, cook := range map[string]func(kitchen){"fare": fare, "hold": hold, "payment": payment, "cart": cart, "rate": rate, "webhook": webhook, "live fare": liveFare} {
		t.Run(name, func(t *testing.T) { cook(kitchen{t, begun.Fork(), east, west}) })
	}
}

func (k kitchen) ctx() context.Context { return client.WithSession(k.Context(), k.session) }

// race makes ten calls at once, in both regions and in sessions of their own, which it then merges. It returns who succeeded.
func (k kitchen) race(call func(ctx context.Context, cache *client.Client, name string) (bool, error)) (winners []string) {
	var all errgroup.Group
	var mu sync.Mutex
	start := k.session.Fork()
	for i := range 10 {
		all.Go(func() error {
			own, name := start.Fork(), fmt.Sprint("caller", i)
			won, err := call(client.WithSession(k.Context(), own), []*client.Client{k.east, k.west}[i%2], name)
			mu.Lock()
			defer mu.Unlock()
			if won {
				winners = append(winners, name)
			}
			return errors.Join(err, k.session.Merge(own.Export()))
		})
	}
	testutil.NoError(k.T, all.Wait())
	return winners
}

type oneFare struct {
	fare  []byte
	loads int
}

func (db *oneFare) Fare(context.Context, string) ([]byte, error) { db.loads++; return db.fare, nil }

func (db *oneFare) SetFare(_ context.Context, _ string, fare []byte) error {
	db.fare = fare
	return nil
}

func fare(k kitchen) {
	db := new(oneFare)
	for i, want := range []string{"480", "399"} {
		testutil.NoError(k.T, ChangeFare(k.ctx(), k.east, db, "LK1", []byte(want)))
		for _, cache := range []*client.Client{k.west, k.east} {
			if got, err := Fare(k.ctx(), cache, db, "LK1"); string(got) != want || db.loads != i+1 {
				k.Errorf("got %s, %v after %d loads; want %s", got, err, db.loads, want)
			}
		}
	}
}

func hold(k kitchen) {
	ask := func(ctx context.Context, cache *client.Client, booking string) (bool, error) {
		return Hold(ctx, cache, "12A", booking)
	}
	first := k.race(ask)
	testutil.NoError(k.T, Release(k.ctx(), k.west, "12A", "stranger"))
	if again := k.race(ask); len(first) != 1 || fmt.Sprint(again) != fmt.Sprint(first) {
		k.Fatalf("%v held the seat, and then %v", first, again)
	}
	testutil.NoError(k.T, Release(k.ctx(), k.west, "12A", first[0]))
	if held, err := ask(k.ctx(), k.east, "next"); !held {
		k.Errorf("the released seat is not free: %v", err)
	}
}

type ledger struct {
	keys    sync.Map
	charges atomic.Int32
}

func (l *ledger) Charge(_ context.Context, key string) error {
	if _, again := l.keys.LoadOrStore(key, nil); !again {
		l.charges.Add(1)
	}
	return nil
}

func payment(k kitchen) {
	var bank ledger
	for range 2 {
		paid := k.race(func(ctx context.Context, cache *client.Client, payment string) (bool, error) {
			err := Pay(ctx, cache, &bank, "B1", payment)
			if errors.Is(err, ErrOtherPayment) {
				return false, nil
			}
			return true, err
		})
		if len(paid) != 1 || bank.charges.Load() != 1 {
			k.Errorf("%v paid, with %d charges", paid, bank.charges.Load())
		}
	}
}

func cart(k kitchen) {
	k.race(func(ctx context.Context, cache *client.Client, item string) (bool, error) {
		return true, errors.Join(AddToCart(ctx, cache, "C1", item), AddToCart(ctx, cache, "C1", "bag"))
	})
	if items, err := Cart(k.ctx(), k.west, "C1"); len(items) != 11 || string(items["bag"]) != "10" {
		k.Errorf("the cart has %s: %v", items, err)
	}
	if hadTTL, err := k.west.Persist(k.ctx(), "cart:C1"); !hadTTL {
		k.Errorf("the cart has no TTL: %v", err)
	}
}

func rate(k kitchen) {
	allowed := k.race(func(ctx context.Context, cache *client.Client, _ string) (bool, error) {
		return MaySearch(ctx, cache, "C1", 7)
	})
	if len(allowed) != 7 {
		k.Errorf("%v searched", allowed)
	}
}

func webhook(k kitchen) {
	for n := 1; n <= 5; n++ {
		testutil.NoError(k.T, AddToCart(k.ctx(), k.east, "C2", "bag"))
		if items, err := OnPaid(k.Context(), k.west, "C2"); string(items["bag"]) != fmt.Sprint(n) && !errors.Is(err, client.ErrTurnedAway) {
			k.Errorf("the webhook saw %s, %v; want %d bags", items, err, n)
		}
	}
}

func liveFare(k kitchen) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := PushFare(w, r, k.east, "BA117"); r.Context().Err() == nil {
			k.Error(err)
		}
	}))
	defer server.Close()
	page, err := http.Get(server.URL)
	testutil.NoError(k.T, err)
	defer page.Body.Close()
	events := bufio.NewScanner(page.Body)
	for _, fare := range []string{"455", "399"} {
		testutil.NoError(k.T, k.east.Set(k.ctx(), "live:BA117", []byte(fare), 0))
		token, pushed := "", false
		for !pushed && events.Scan() {
			token, pushed = strings.CutPrefix(events.Text(), "data: "+fare+" ")
		}
		if got, err := FareAtCheckout(client.WithSession(k.Context(), client.NewSession()), k.west, "BA117", token); string(got) != fare || err != nil {
			k.Errorf("the browser was pushed %s, and checked out at %s, %v", fare, got, err)
		}
	}
}
