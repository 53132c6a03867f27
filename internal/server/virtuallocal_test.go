package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// localClient returns one of a region's nth node that keeps copies of fares, once it has begun to watch.
func (c *virtualCluster) localClient(region, n, maxBytes int) *client.Client {
	cache := testutil.Must(client.Dial(c.t.Context(), client.Options{
		Addrs: []string{fmt.Sprintf("region-%d.test:%d", region, n)}, DialContext: c.dialServer, Local: client.Local{Prefixes: []string{"fare:"}, MaxBytes: maxBytes},
	}))
	c.t.Cleanup(func() { testutil.NoError(c.t, cache.Close()) })
	time.Sleep(time.Second)
	return cache
}

func newTask(t *testing.T) context.Context {
	return client.WithSession(t.Context(), client.NewSession())
}

// fareAt returns what a new session reads, and whether that was a copy.
func fareAt(t *testing.T, cache *client.Client, key string) (fare string, hit bool) {
	t.Helper()
	before := cache.Stats().LocalHits
	value, _, err := cache.Get(newTask(t), key)
	testutil.NoError(t, err)
	return string(value), cache.Stats().LocalHits > before
}

func warm(t *testing.T, cache *client.Client, key string) {
	t.Helper()
	for range 2 {
		fareAt(t, cache, key)
		time.Sleep(100 * time.Millisecond)
	}
	if _, hit := fareAt(t, cache, key); !hit {
		t.Fatalf("the third read of %s was no hit", key)
	}
}

// Each writer sets its outward fare and then its return to the same number, and hands its token to readers in both regions.
func TestLocalCopiesAreNeverBehindASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		caches := []*client.Client{cluster.localClient(0, 1, 0), cluster.localClient(0, 2, 0), cluster.localClient(1, 1, 0)}
		var writers sync.WaitGroup
		for w, writer := range caches {
			writers.Go(func() {
				task, dice, keys := newTask(t), rand.New(rand.NewPCG(1, uint64(w))), []string{fmt.Sprint("fare:out", w), fmt.Sprint("fare:back", w)}
				for step := 1; step <= 25; step++ {
					for _, key := range keys {
						testutil.NoError(t, writer.Set(task, key, []byte(strconv.Itoa(step)), 0))
					}
					handed := testutil.Must(client.SessionFrom(task)).Export()
					for range 30 {
						cache := caches[dice.IntN(len(caches))]
						heir := client.WithSession(t.Context(), testutil.Must(client.Import(handed)))
						if got := testutil.Must(cache.GetEach(heir, keys...)); string(got[0]) != strconv.Itoa(step) || string(got[1]) != string(got[0]) {
							t.Errorf("after step %d its token read %s", step, got)
						}
						// A stranger who has seen the return, here, must find its outward fare, anywhere.
						stranger := newTask(t)
						back, _, backErr := cache.Get(stranger, keys[1])
						out, _, err := caches[dice.IntN(len(caches))].Get(stranger, keys[0])
						both := testutil.Must(cache.MGet(newTask(t), keys...))
						if testutil.NoError(t, errors.Join(backErr, err)); number(out) < number(back) || number(both[0]) < number(both[1]) {
							t.Errorf("a stranger read the return %s and then the outward %s, and a snapshot has %s", back, out, both)
						}
						time.Sleep(time.Duration(dice.IntN(8000)) * time.Microsecond)
					}
				}
			})
		}
		writers.Wait()
		for _, cache := range caches {
			if stats := cache.Stats(); stats.LocalHits < stats.LocalMisses/2 || stats.LocalMisses == 0 {
				t.Errorf("a client had %d hits and %d misses", stats.LocalHits, stats.LocalMisses)
			}
		}
	})
}

func number(text []byte) int {
	n, _ := strconv.Atoi(string(text)) // a miss is zero
	return n
}

func TestLocalCopiesEndWithTheirValuesAndTheirWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		cache, writer := cluster.localClient(0, 1, 0), cluster.dialNode(0, 2)
		warm(t, cache, "fare:none")
		writer.Expect("SET fare:1 455 EX 30", "+OK")
		deadline := time.Now().Add(30 * time.Second)
		warm(t, cache, "fare:1")
		testutil.Must(cache.GetEach(newTask(t), "fare:1"))[0][0] = '9' // a caller owns what it is given
		if got := testutil.Must(cache.GetEach(newTask(t), "other", "fare:1", "fare:none")); got[0] != nil || string(got[1]) != "455" || got[2] != nil {
			t.Errorf("it read %q", got)
		}
		time.Sleep(time.Until(deadline) + time.Millisecond) // before the sweep
		if fare, _ := fareAt(t, cache, "fare:1"); fare != "" {
			t.Errorf("it read %s after the deadline", fare)
		}

		cluster.sever()
		time.Sleep(150 * time.Millisecond)
		if _, _, _ = cache.Get(newTask(t), "fare:none"); cache.Stats().LocalHits != 5 {
			t.Errorf("it has had %d hits, with the one that its watch no longer vouched for", cache.Stats().LocalHits)
		}
	})
}

func TestLocalCopiesKeepToTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBytes, valueBytes, keys = 100 << 10, 10 << 10, 30
		cluster := startVirtual(t)
		cache, writer := cluster.localClient(0, 1, maxBytes), cluster.dialNode(0, 2)
		for i := range keys {
			writer.Do("SET", fmt.Sprint("fare:", i), noise(valueBytes))
			warm(t, cache, fmt.Sprint("fare:", i))
			if _, hit := fareAt(t, cache, "fare:0"); !hit && i > maxBytes/valueBytes+1 {
				t.Errorf("the key in constant use was evicted by the %dth", i)
			}
		}
		before := cache.Stats().LocalHits
		for i := range keys {
			fareAt(t, cache, fmt.Sprint("fare:", i))
		}
		if kept := cache.Stats().LocalHits - before; kept > maxBytes/valueBytes {
			t.Errorf("it kept %d copies", kept)
		}
		for _, local := range []client.Local{{Prefixes: []string{""}}, {Prefixes: []string{"a:b", "a:"}}, {MaxBytes: -1}} {
			if _, err := client.Dial(t.Context(), client.Options{Addrs: []string{"region-0.test:1"}, DialContext: cluster.dialServer, Local: local}); err == nil {
				t.Errorf("it took %+v", local)
			}
		}
	})
}

func TestAWatchComesHomeWithItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, backAt := startVirtual(t), time.Now().Add(5*time.Second)
		cache := testutil.Must(client.Dial(t.Context(), client.Options{
			Addrs: []string{"region-0.test:1", "region-1.test:1"}, Local: client.Local{Prefixes: []string{"fare:"}},
			DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
				if strings.HasPrefix(addr, "region-0") && time.Now().Before(backAt) {
					return nil, errors.New("the region is down")
				}
				return cluster.dialServer(ctx, network, addr)
			},
		}))
		defer cache.Close()
		watchesIn := func(region int) (n int) {
			for node := 1; node <= 3; node++ {
				n += cluster.all[fmt.Sprintf("region-%d.test:%d", region, node)].backend().Status().Feed.Watches
			}
			return n
		}
		if time.Sleep(4 * time.Second); watchesIn(1) != 1 {
			t.Fatalf("the other region has %d watches", watchesIn(1))
		}
		for began := time.Now(); watchesIn(0) != 1 || watchesIn(1) != 0; time.Sleep(time.Second) {
			if fareAt(t, cache, "other"); time.Since(began) > 2*time.Minute {
				t.Fatal("the watch has stayed abroad")
			}
		}
		time.Sleep(time.Second)
		warm(t, cache, "fare:1")
	})
}
