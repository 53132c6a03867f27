package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// replicaOf reads a key, and returns the server that was last asked for it.
func replicaOf(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client, key string) string {
	t.Helper()
	f.with(func() { f.log = nil })
	must(t, get(ctx, c, key)())
	return lastRead(f).addr
}

// shareOfFirst reads for a span, mostly from the other group, and returns the
// share of the first group's reads that n0 got.
func shareOfFirst(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client, span time.Duration) float64 {
	t.Helper()
	var reads, atFirst float64
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(30 * time.Millisecond) {
		for range 8 {
			must(t, get(ctx, c, "a")())
		}
		if reads++; replicaOf(ctx, t, f, c, "b") == "n0:1" {
			atFirst++
		}
	}
	return atFirst / reads
}

func TestQueueingReplicaIsLeftAndTakenBack(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		// Replicas are left by chance, so these waits are long enough to be certain.
		await := func(want float64) {
			t.Helper()
			for end := time.Now().Add(5 * time.Minute); shareOfFirst(ctx, t, f, c, time.Second) != want; {
				if time.Now().After(end) {
					t.Fatalf("the share of n0 never came to %v", want)
				}
			}
		}
		f.lagAll(quick)
		await(1)
		creep(func(lag time.Duration) { f.lagOne("n0:1", lag) }, 8*time.Millisecond)
		await(0)
		if share := shareOfFirst(ctx, t, f, c, 3*time.Second); share > 0 {
			t.Errorf("n0 had just been left, and got %.2f of the reads", share)
		}
		f.lagOne("n0:1", quick)
		await(1)
		if stats := c.Stats(); stats.Failovers != 0 {
			t.Errorf("n0 was taken for silent: %+v", stats)
		}
	})
}

func TestReplicaIsKeptWhileOthersQueueAlike(t *testing.T) {
	scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.lagAll(quick)
		shareOfFirst(ctx, t, f, c, time.Second)
		creep(func(lag time.Duration) {
			f.lagAll(lag)
			f.lagOne("n0:1", lag+lag/10)
		}, 8*time.Millisecond)
		if share := shareOfFirst(ctx, t, f, c, 15*time.Second); share != 1 {
			t.Errorf("n0 is a tenth slower than the rest, and kept %.2f of its reads", share)
		}
	})
}

func TestReplicaOnTheNearestHostIsPreferred(t *testing.T) {
	// Each client has an order of its own for the replicas.
	for i := range 18 {
		host := fmt.Sprint("n", 3+i%3)
		scripted(t, client.Options{Routing: client.Direct, Addrs: []string{host + ":2"}}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
			if replica := replicaOf(ctx, t, f, c, "a"); replica != host+":1" {
				t.Errorf("a client of %s:2 read from %s", host, replica)
			}
		})
	}
}

func TestRestartedNodeIsAvoidedUntilItIsReady(t *testing.T) {
	// A client that is not direct has everything forwarded anyway.
	for routing, wantEarly := range map[client.Routing]float64{client.Direct: 0, client.Nearest: 1} {
		scripted(t, client.Options{Routing: routing}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
			sayReady := func(answer string) {
				f.answerWith(func(r request) string { return map[string]string{"WP.READY": answer}[r.words[0]] })
			}
			sayReady("+NO\r\n")
			f.kill("n0:1")
			synctest.Wait()
			f.with(func() { clear(f.dead) })
			time.Sleep(3 * time.Second)
			if share := shareOfFirst(ctx, t, f, c, 5*time.Second); share != wantEarly {
				t.Errorf("routing %d: n0 got %.2f of the reads before it was ready, want %v", routing, share, wantEarly)
			}
			sayReady("+YES\r\n")
			time.Sleep(5 * time.Second)
			if share := shareOfFirst(ctx, t, f, c, time.Second); share != 1 {
				t.Errorf("routing %d: n0 got %.2f of the reads once it was ready", routing, share)
			}
		})
	}
}
