package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wptest"
)

func TestTwoMessagesOfOneTimestampAreTwoWrites(t *testing.T) {
	cache, sent := wptest.New(t), time.Now().Add(time.Minute) // after every Set here
	sender, worker := client.WithSession(t.Context(), client.NewSession()), client.WithSession(t.Context(), client.NewSession())
	var lastAt, lastCount int64
	for range 2 {
		message := client.MapCarrier{}
		must(t, client.Inject(sender, message))
		var at, count int64
		if _, err := fmt.Sscanf(message[client.MessageHeader], "%d-%d", &at, &count); err != nil || at <= lastAt || count <= lastCount {
			t.Fatalf("the stamp %q does not follow %d-%d", message[client.MessageHeader], lastAt, lastCount)
		}
		lastAt, lastCount = at, count
		identified, err := client.WithMessageID(worker, message, sent, 0)
		must(t, err)
		must(t, cache.Set(worker, "fare", []byte("480"), 0))
		must(t, cache.Del(identified, "fare"))
		if value, found, err := cache.Get(worker, "fare"); found || err != nil {
			t.Fatalf("after the delete, a read gave %q and %v", value, err)
		}
	}
}
