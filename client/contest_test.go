package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// sharesOfCrowd runs a crowd for a span, and returns each server's share of its reads.
func sharesOfCrowd(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client, span time.Duration) map[string]float64 {
	f.with(func() { f.log = nil })
	crowd(ctx, t, f, c, span)
	reads, shares := f.received("WP.GET"), map[string]float64{}
	for _, r := range reads {
		shares[r.addr] += 1 / float64(len(reads))
	}
	return shares
}

func TestACrowdIsNotMovedOntoAServerThatIsNearlyAsSlow(t *testing.T) {
	inBusyRegion(t, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		creep(func(lag time.Duration) {
			f.lagAll(queueInRegion + lag)
			f.lagOne("n0:1", queueInRegion+lag+lag/6)
		}, 3*queueInRegion)
		if shares := sharesOfCrowd(ctx, t, f, c, 20*time.Second); shares["n0:1"] < 0.9 {
			t.Errorf("the reads went to %v", shares)
		}
	})
}

func TestACrowdLeavesAServerThatIsFarSlowerAtAnyLoadAndComesBack(t *testing.T) {
	inBusyRegion(t, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		creep(func(lag time.Duration) { f.lagOne("n0:1", queueInRegion+lag) }, 3*queueInRegion)
		crowd(ctx, t, f, c, 4*time.Second)
		if shares := sharesOfCrowd(ctx, t, f, c, 10*time.Second); shares["n0:1"] > 0.05 || len(shares) > 5 {
			t.Errorf("with n0 four times as slow, the reads went to %v", shares)
		}
		f.lagOne("n0:1", queueInRegion)
		crowd(ctx, t, f, c, 18*time.Second)
		if shares := sharesOfCrowd(ctx, t, f, c, 10*time.Second); shares["n0:1"] < 0.9 {
			t.Errorf("with n0 as quick as the others, the reads went to %v", shares)
		}
	})
}

// The servers that the crowd falls back on answer PINGs as quickly as any, as a starved machine's do.
func TestACrowdWhoseServerDiesLeavesASlowFallback(t *testing.T) {
	inBusyRegion(t, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.kill("n0:1")
		slow := replicaOf(ctx, t, f, c, "k")
		f.with(func() { f.slowCalls = slow })
		crowd(ctx, t, f, c, 8*time.Second)
		if shares := sharesOfCrowd(ctx, t, f, c, 10*time.Second); shares[slow] > 0.1 {
			t.Errorf("%s is slow, and the reads went to %v", slow, shares)
		}
	})
}
