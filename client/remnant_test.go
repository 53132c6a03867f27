package client_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/waypoint-cache/waypoint/client"
)

func TestAMarkForOtherClustersLeavesTheFallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t)
		f.answerWith(func(r request) string {
			refusal := "-TRYAGAIN cut off\r\n"
			return map[string]string{"WP.PIN": "$15\r\nopen-0000000101\r\n", "WP.GET": refusal, "WP.ROWS": refusal, "WP.LOAD": refusal}[r.words[0]]
		})
		c, ctx := f.dial(t, client.Options{SeveralClusters: true})
		session, err := client.Import("new.open-but-00000001")
		must(t, err)
		row, err := c.GetOrLoad(client.WithSession(ctx, session), "fare", 0, func(context.Context) ([]byte, error) { return []byte("480"), nil })
		if string(row) != "480" || err != nil {
			t.Errorf("got %q and %v", row, err)
		}
	})
}
