package membership

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestALostWriteIsReportedOnceItsScopeIsRemoved(t *testing.T) {
	r := start(t, 3)
	r.run("scope", "add", "cart:", home)
	writer, cache := client.WithSession(t.Context(), client.NewSession()), r.Client("us-west-1")
	testutil.Eventually(t, "the scope takes a write", func() bool { return cache.Set(writer, "cart:1", []byte("12A"), 0) == nil })
	all := []string{"us-east-1", "us-east-2", "us-east-3"}
	r.destroy(all...)
	for _, name := range all {
		r.Fault("restart " + name)
	}
	r.asked = "us-west-3"
	r.await("the emptied nodes are back", func(_ *control.State, present control.Present) bool { return len(present) == len(all) })
	r.run("recover", home, "--accept-loss")
	r.run("scope", "remove", "cart:")

	testutil.Eventually(t, "a new session gets a miss", func() bool {
		_, found, err := cache.Get(client.WithSession(t.Context(), client.NewSession()), "cart:1")
		return err == nil && !found
	})
	testutil.Eventually(t, "the writer gets LOST", func() bool {
		_, _, err := cache.Get(writer, "cart:1")
		if err == nil {
			t.Fatal("the writer got a miss")
		}
		return errors.Is(err, client.ErrLost)
	})
}
