package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

func TestMessageLeavesUnstampedInAnOutageAndGivesNoID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRegion(t)
		c, ctx := f.dial(t, client.Options{})
		f.answerWith(func(r request) string { return map[string]string{"WP.STAMP": "-TRYAGAIN cut off\r\n"}[r.words[0]] })
		message, began := client.MapCarrier{client.MessageHeader: "mAnothers"}, time.Now()
		must(t, client.Inject(ctx, message))
		if message[client.Header] != "new" || time.Since(began) > time.Second {
			t.Errorf("got %v after %v", message, time.Since(began))
		}
		_, err := client.WithMessageID(ctx, message, began, 0)
		wantError(t, err, client.ErrBadID)
		wantError(t, c.Inject(ctx, message), client.ErrTryAgain)
	})
}
