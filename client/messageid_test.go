package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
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

func TestMessageThatLeavesUnstampedVoidsOnlyTheStampsThatItCopied(t *testing.T) {
	copied, fresh := token.MessageStamp{Cluster: 1, Time: 5}.String(), token.MessageStamp{Cluster: 1, Time: 6}.String()
	ctx, message := client.WithSession(t.Context(), client.NewSession()), client.MapCarrier{"Waypoint-Message": copied}
	ended, end := context.WithCancel(ctx)
	end()
	must(t, client.Inject(ended, message))
	_, err := client.WithMessageID(ctx, message, time.Time{}, 0)
	wantError(t, err, client.ErrBadID)
	message["Waypoint-Message"] = fresh
	_, err = client.WithMessageID(ctx, message, time.Time{}, 0)
	must(t, err)
}
