package client_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// judgeID refuses a write as a server would whose clock is ahead by skew.
func judgeID(r request, skew time.Duration) string {
	if r.words[0] != "WP.SET" && r.words[0] != "WP.DEL" {
		return ""
	}
	now, life := time.Now().Add(skew), time.Minute
	if at := slices.Index(r.words, "PX"); at >= 0 && !slices.Contains(r.words, "LATE") {
		millis, _ := strconv.Atoi(r.words[at+1])
		life = min(life, time.Duration(millis)*time.Millisecond)
	}
	if age := now.Sub(idTime(r)); age >= life || age < -250*time.Millisecond {
		return fmt.Sprintf("-BADID the ID is off by %v; server time %d\r\n", age, now.UnixMicro())
	}
	return ""
}

// wantFreshID makes a write, and requires that its first ID has the cluster's time.
func wantFreshID(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client, skew time.Duration) {
	t.Helper()
	before, now := len(f.received("WP.DEL")), time.Now().Add(skew)
	must(t, c.Del(ctx, "k"))
	if off := idTime(f.received("WP.DEL")[before]).Sub(now); off.Abs() > 10*time.Millisecond {
		t.Errorf("the ID is %v from cluster time", off)
	}
}

func TestTimeThatWasReadAfterAStallIsNotTrusted(t *testing.T) {
	for name, stalled := range map[string]int32{"at Dial": 1, "at a refresh": 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newRegion(t)
				var readings atomic.Int32
				f.answerWith(func(r request) string {
					if r.words[0] != "TIME" || readings.Add(1) != stalled {
						return ""
					}
					now := time.Now().UnixMicro()
					time.Sleep(3 * time.Second)
					return string(resp.AppendCommand(nil, fmt.Sprint(now/1e6), fmt.Sprint(now%1e6)))
				})
				c, ctx := f.dial(t, client.Options{})
				for readings.Load() < stalled {
					time.Sleep(time.Millisecond)
				}
				time.Sleep(3100 * time.Millisecond)
				wantFreshID(ctx, t, f, c, 0)
			})
		})
	}
}

func TestTimeInALateBadIDIsNotTrusted(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		var refused atomic.Bool
		f.answerWith(func(r request) string {
			if r.words[0] != "WP.SET" || refused.Swap(true) {
				return ""
			}
			defer time.Sleep(3 * time.Second)
			return fmt.Sprintf("-BADID late; server time %d\r\n", time.Now().UnixMicro())
		})
		must(t, c.Set(ctx, "k", nil, 0))
		wantFreshID(ctx, t, f, c, 0)
	})
}

func TestSuspendedClientAsksTheTimeBeforeItWrites(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		const away = 30 * time.Second // too short for servers to refuse its IDs
		f.with(func() { f.skew = away })
		c.Suspend(away)
		for range 3 {
			wantFreshID(ctx, t, f, c, away)
		}
		if got := len(f.received("TIME")); got != 2 {
			t.Errorf("it asked the time %d times, want once at Dial and once more", got)
		}
	})
}

// A virtual machine's wall clock may stand still too. A copy that went unanswered may then
// have landed before the suspension, so its write must not be made again under another ID.
func TestWriteAfterASuspensionThatNoLocalClockShows(t *testing.T) {
	for away, ttl := range map[time.Duration]time.Duration{time.Hour: 0, 30 * time.Second: 10 * time.Second} {
		for _, unanswered := range []bool{false, true} {
			scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
				f.with(func() { f.skew = away })
				f.answerWith(func(r request) string { return judgeID(r, away) })
				if unanswered {
					f.pause("n0:1")
					wantError(t, c.Set(ctx, "k", nil, ttl), client.ErrBadID)
					sets := slices.CompactFunc(f.received("WP.SET"), func(a, b request) bool { return slices.Equal(a.words, b.words) })
					if dels := f.received("WP.DEL"); len(sets) != 1 || len(dels) != 0 {
						t.Errorf("it sent %v and %v", sets, dels)
					}
				}
				must(t, c.Set(ctx, "k", nil, ttl))
				wantFreshID(ctx, t, f, c, away)
			})
		}
	}
}

func TestWriteWhoseTTLRunsOutDuringRetriesIsSentAsLate(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		healed := time.Now().Add(2500 * time.Millisecond)
		f.answerWith(func(r request) string {
			if refusal := judgeID(r, 0); refusal != "" || len(r.words) < 3 || time.Now().After(healed) {
				return refusal
			}
			return "-TRYAGAIN it may have taken effect\r\n"
		})
		must(t, c.Set(ctx, "hold", nil, time.Second))
		same := func(a, b request) bool { return slices.Equal(a.words, b.words) }
		sets := slices.CompactFunc(f.received("WP.SET"), same)
		if len(sets) != 2 || !slices.Equal(sets[1].words, append(sets[0].words, "LATE")) {
			t.Errorf("it sent %v, want one write and then the same with LATE", sets)
		}
	})
}

func TestTTLMayBeShorterThanTheWayToTheServer(t *testing.T) {
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.with(func() { f.delay = 2 * time.Millisecond })
		f.answerWith(func(r request) string { return judgeID(r, 0) })
		within(t, 20*time.Millisecond, func() error { return c.Set(ctx, "k", nil, time.Millisecond) })
	})
}
