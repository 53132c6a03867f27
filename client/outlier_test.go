package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// readsOver reads once a millisecond for a span, and counts the reads that took over limit.
func readsOver(ctx context.Context, t *testing.T, c *client.Client, span, limit time.Duration) (slow int) {
	t.Helper()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Millisecond) {
		began := time.Now()
		if must(t, get(ctx, c, "b")()); time.Since(began) > limit {
			slow++
		}
	}
	return slow
}

func TestOutlierIsLeftAndTakenBack(t *testing.T) {
	const span = 3 * time.Second
	for name, sicken := range map[string]func(*fakeRegion){
		"crawls": func(f *fakeRegion) {
			f.lagOne("n0:1", 1900*time.Microsecond)
			time.AfterFunc(span, func() { f.lagOne("n0:1", quick) })
		},
		"stutters": func(f *fakeRegion) {
			const stall = 50 * time.Millisecond
			for at := time.Duration(0); at < span; at += 2 * stall {
				time.AfterFunc(at, func() { time.AfterFunc(stall, f.pause("n0:1")) })
			}
		},
	} {
		for _, routing := range []client.Routing{client.Nearest, client.Direct} {
			scripted(t, client.Options{Routing: routing}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
				f.lagAll(quick)
				pings := len(f.received("PING"))
				if readsOver(ctx, t, c, time.Second, quick); len(f.received("PING")) > pings {
					t.Error("a sound server was put on trial")
				}
				sicken(f)
				if slow := readsOver(ctx, t, c, span, time.Millisecond); slow > 12 {
					t.Errorf("routing %d: a server that %s held up %d reads", routing, name, slow)
				}
				readsOver(ctx, t, c, 1500*time.Millisecond, quick)
				if routing == client.Nearest && lastRead(f).addr != "n0:1" {
					t.Errorf("a server that no longer %s was not taken back", name)
				}
			})
		}
	}
}

func TestNoOutlierIsLeftForAServerWithAQueue(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.lagAll(quick)
		creep(f.lagAll, 5*time.Millisecond)
		readsOver(ctx, t, c, 2*time.Second, quick)
		f.lagOne("n0:1", 13*time.Millisecond)
		if share := shareOfFirst(ctx, t, f, c, time.Second); share != 1 {
			t.Errorf("n0 kept %.2f of its reads", share)
		}
	})
}

// n0 stutters. Its group's other replicas are slower than those of the next group, which cannot take their calls.
func TestStutteringReplicaStaysOutThoughItsPeersAreSlowToo(t *testing.T) {
	const span, stall = 3 * time.Second, 50 * time.Millisecond
	for range 8 { // each client has an order of its own for the servers
		scripted(t, client.Options{Routing: client.Direct}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
			f.lagAll(quick)
			readsOver(ctx, t, c, time.Second, quick)
			for at := time.Duration(0); at < span; at += 2 * stall {
				time.AfterFunc(at, func() { time.AfterFunc(stall, f.pause("n0:1")) })
			}
			readsOver(ctx, t, c, span/4, quick)
			for range 2 { // whichever has the reads slows down
				inUse := lastRead(f).addr
				f.lagOne(inUse, 1900*time.Microsecond)
				f.with(func() { f.log = nil })
				readsOver(ctx, t, c, span/4, quick)
				if slices.ContainsFunc(f.received("WP.GET"), func(r request) bool { return r.addr == "n0:1" }) {
					t.Error("reads went back to the replica that stutters")
				}
			}
		})
	}
}
