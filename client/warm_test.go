package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

func TestWarmHasDeletesKeptAndLetsNoTwoRowsOfAKeyRace(t *testing.T) {
	const delay = time.Millisecond
	scripted(t, client.Options{}, func(ctx context.Context, t *testing.T, f *fakeRegion, c *client.Client) {
		var revisions []string
		var arrived []time.Time
		f.answerWith(func(r request) string {
			if r.words[0] == "WP.FILL" && r.words[1] == "fare" {
				f.with(func() { revisions, arrived = append(revisions, r.words[2]), append(arrived, time.Now()) })
			}
			return map[string]string{"WP.RETAIN": "+OK\r\n"}[r.words[0]]
		})
		f.with(func() { f.delay = delay })
		fare := func(revision int64) client.Row {
			return client.Row{Key: "fare", Value: fmt.Append(nil, revision), Revision: revision}
		}
		rows := []client.Row{fare(1), fare(3), fare(2), {Key: "fills the batch", Value: make([]byte, 1<<20)}, fare(4)}
		done, err := c.Warm(ctx, func(yield func(client.Row, error) bool) {
			if len(f.received("WP.RETAIN")) == 0 {
				t.Error("the rows were read before deletes were kept for them")
			}
			for i := 0; i < len(rows) && yield(rows[i], nil); {
				i++
			}
		}, client.WarmOptions{})
		must(t, err)
		if done != (client.Warmed{Cached: 3, Skipped: 2}) || !slices.Equal(revisions, []string{"3", "4"}) || arrived[1].Sub(arrived[0]) < delay {
			t.Errorf("Warm counts %+v, having sent revisions %v at %v", done, revisions, arrived)
		}
	})
}
