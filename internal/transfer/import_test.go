package transfer

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wptest"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

var page = []client.Row{{Key: "deleted", Value: []byte("old")}, {Key: "other", Value: []byte("old")}}

func TestSlowImportLosesToADeleteMadeAfterItBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, began := wptest.New(t), time.Now()
		time.Sleep(time.Second)
		if err := cache.Del(client.WithSession(t.Context(), client.NewSession()), "deleted"); err != nil {
			t.Fatal(err)
		}
		time.Sleep(leastAge + 5*time.Second)
		done, err := Import(t.Context(), cache.Client, page, began)
		if want := (client.Warmed{Cached: 1, Skipped: 1}); done != want || err != nil {
			t.Errorf("got %+v, %v; want %+v", done, err, want)
		}
	})
}

func TestImportStopsOnceDeletesMayBeForgotten(t *testing.T) {
	cache := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true}).Client("us-east-1")
	done, err := Import(t.Context(), cache, page, time.Now().Add(-61*time.Second))
	if done.Cached != 0 || !errors.Is(err, client.ErrBadID) {
		t.Errorf("got %+v, %v; want nothing cached, and BADID", done, err)
	}
}
