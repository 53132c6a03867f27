package client_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestAStreamHasTheMarkOfARestartedRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, mark := newRegion(t), token.Mark{Cluster: 7, Regions: 1}
		answerPins := func(reply []byte) {
			f.answerWith(func(r request) string { return map[string]string{"WP.PIN": string(reply)}[r.words[0]] })
		}
		answerPins(resp.AppendBulk(nil, mark.String()))
		f.dial(t, client.Options{})
		answerPins(resp.AppendError(nil, "TRYAGAIN starting"))
		f.kill("n0:1")
		f.with(func() { clear(f.dead) })
		time.Sleep(3 * time.Second)
		mark.Era = 1
		answerPins(resp.AppendBulk(nil, mark.String()))
		time.Sleep(1500 * time.Millisecond)
		if header := client.NewSession().Stream().Open(); !strings.HasSuffix(header, mark.String()) {
			t.Errorf("got %s, want the mark %s", header, mark)
		}
	})
}

func TestNoRowOfTheDatabaseStandsInForWhatAMarkCovers(t *testing.T) {
	for name, c := range map[string]struct {
		fault       func(*fakeRegion)
		want        string
		least, most time.Duration
	}{
		"slow": {want: "cached", least: 2 * time.Second, most: 5 * time.Second, fault: func(f *fakeRegion) {
			f.with(func() { f.syncTakes = 2 * time.Second })
		}},
		"refused": {least: 4 * time.Second, most: 5 * time.Second, fault: func(f *fakeRegion) {
			f.answerWith(func(r request) string { return map[string]string{"WP.SYNC": "-TRYAGAIN cut off\r\n"}[r.words[0]] })
		}},
		"silent": {least: 4 * time.Second, most: 6 * time.Second, fault: func(f *fakeRegion) {
			f.with(func() { f.delay = 10 * time.Second })
		}},
	} {
		scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, cache *client.Client) {
			session, err := client.Import(token.Mark{Cluster: 7, Regions: 2}.String())
			must(t, err)
			c.fault(f)
			began := time.Now()
			row, err := cache.GetOrLoad(client.WithSession(ctx, session), "cached", 0, func(context.Context) ([]byte, error) { return []byte("loaded"), nil })
			if took := time.Since(began); string(row) != c.want || client.Retryable(err) != (c.want == "") || took < c.least || took > c.most {
				t.Errorf("%s: got %q, %v after %v", name, row, err, took)
			}
		})
	}
}
