package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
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

// marking has servers give the marks of a cluster's regions, and take pins only for headers that name theirs.
func marking(cluster uint32, far string) func(request) string {
	return func(r request) string {
		mark := token.Mark{Cluster: cluster, Regions: 1}
		if r.addr == far {
			mark.Regions = 2
		}
		switch {
		case r.words[0] == "WP.STAMP":
			return string(resp.AppendCommand(nil, r.words[1], token.MessageStamp{Cluster: cluster, Time: 1}.String()))
		case r.words[0] != "WP.PIN":
			return ""
		case len(r.words) == 3 && !strings.Contains(r.words[2], mark.String()):
			return "-TRYAGAIN the stream's header does not name this server's region\r\n"
		}
		return string(resp.AppendBulk(nil, mark.String()))
	}
}

func TestStreamsGoOnWithoutTheNearestRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t)
		f.answerWith(marking(7, "far:1"))
		c, ctx := f.dial(t, client.Options{Addrs: []string{"n0:1", "far:1"}})
		for n := range 6 {
			f.kill(fmt.Sprintf("n%d:1", n))
		}
		time.Sleep(time.Minute)
		stream := testutil.Must(client.SessionFrom(ctx)).Stream()
		stream.Open()
		for range 2 {
			must(t, c.Set(ctx, "k", nil, 0))
			must(t, stream.Cover(ctx))
			f.with(func() { clear(f.dead) }) // it was only an outage
			time.Sleep(time.Minute)
		}
	})
}

func TestAnotherClustersOutageEndsNoStreamAndVoidsNoStamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unused, used := newRegion(t), newRegion(t)
		unused.answerWith(marking(8, ""))
		used.answerWith(marking(7, ""))
		unused.dial(t, client.Options{SeveralClusters: true})
		c, ctx := used.dial(t, client.Options{SeveralClusters: true})
		for n := range 6 {
			unused.kill(fmt.Sprintf("n%d:1", n))
		}
		session, message := testutil.Must(client.SessionFrom(ctx)), client.MapCarrier{}
		stream := session.Stream()
		stream.Open()
		must(t, client.Inject(ctx, message))
		if _, found := token.FindMessageStamp(7, []byte(message[client.MessageHeader])); !found {
			t.Errorf("got %v", message)
		}
		must(t, c.Set(ctx, "k", nil, 0))
		must(t, c.Inject(ctx, message))
		must(t, stream.Cover(ctx))
		must(t, session.Merge((&token.Token{Cluster: 8, Now: 1}).String()))
		wantError(t, stream.Cover(ctx), client.ErrLateCall)
	})
}

func TestAStreamOutlastsAFailedWriteOnlyIfNoServerCanHaveIt(t *testing.T) {
	for name, mayLand := range map[string]bool{"refused connections": false, "silent servers": true} {
		synctest.Test(t, func(t *testing.T) {
			f := newRegion(t)
			f.answerWith(marking(7, ""))
			c, ctx := f.dial(t, client.Options{})
			must(t, c.Set(ctx, "progress", nil, 0))
			stream := testutil.Must(client.SessionFrom(ctx)).Stream()
			stream.Open()
			for n := range 6 {
				if addr := fmt.Sprintf("n%d:1", n); mayLand {
					f.pause(addr)
				} else {
					f.kill(addr)
				}
			}
			synctest.Wait()
			wantError(t, c.Set(ctx, "progress", nil, 0), client.ErrUnavailable)
			if err := stream.Cover(ctx); (err != nil) != mayLand {
				t.Errorf("with %s, got %v", name, err)
			}
		})
	}
}
