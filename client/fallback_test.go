package client_test

import (
	"context"
	"log"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestFallbacksAreCountedAndSeldomLogged(t *testing.T) {
	var logged strings.Builder
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged)
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.answerWith(func(r request) string {
			if r.words[0] == "WP.ROWS" || r.words[0] == "WP.LOAD" {
				return "-TRYAGAIN as the test has it\r\n"
			}
			return ""
		})
		for range 2 {
			for range 3 {
				_, err := c.GetOrLoad(ctx, "fare", 0, func(context.Context) ([]byte, error) { return []byte("399"), nil })
				must(t, err)
			}
			time.Sleep(10 * time.Second)
		}
		if got := c.Stats().Fallbacks; got != 6 || strings.Count(logged.String(), "as the test has it") != 2 {
			t.Errorf("counted %d of 6 fallbacks, and want two warnings with their cause in:\n%s", got, &logged)
		}
	})
}

func TestRefusedKeyIsNamedInNoWarningOrFailure(t *testing.T) {
	var told strings.Builder
	defer log.SetOutput(log.Writer())
	log.SetOutput(&told)
	var failures []string
	trace := func(_ context.Context, call client.Call) {
		if call.Err != nil {
			failures = append(failures, call.Failure())
		}
	}
	scripted(t, client.Options{Trace: trace}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		f.answerWith(func(r request) string {
			return map[bool]string{true: "-NOPERM no permissions to write the 'absent' key\r\n"}[slices.Contains(r.words, "LEASE")]
		})
		_, err := c.GetOrLoad(ctx, "absent", 0, func(context.Context) ([]byte, error) { return []byte("399"), nil })
		must(t, err)
	})
	if text := told.String(); !strings.Contains(text, "NOPERM") || strings.Contains(text, "absent") || !slices.Equal(failures, []string{"NOPERM"}) {
		t.Errorf("the failures were %q, and the log has %s", failures, text)
	}
}

func TestOnlyAValueInItsOwnClusterEndsTheFallback(t *testing.T) {
	for cluster, fallsBack := range map[uint32]bool{7: false, 8: true} {
		synctest.Test(t, func(t *testing.T) {
			f := newRegion(t)
			f.answerWith(marking(7, ""))
			c, ctx := f.dial(t, client.Options{SeveralClusters: true})
			f.answerWith(func(r request) string { return map[string]string{"WP.ROWS": "-TRYAGAIN cut off\r\n"}[r.words[0]] })
			held := token.Token{Cluster: cluster, Now: 1, Values: true}
			session, err := client.Import(held.String())
			must(t, err)
			_, err = c.GetOrLoad(client.WithSession(ctx, session), "fare", 0, func(context.Context) ([]byte, error) { return []byte("399"), nil })
			if (err == nil) != fallsBack {
				t.Errorf("with a value in cluster %d, got %v", cluster, err)
			}
		})
	}
}
