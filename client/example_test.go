package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// This one needs a server: run "waypoint dev" and use an address that it prints.
func Example() {
	cache, err := client.Dial(context.Background(), client.Options{Addrs: []string{"127.0.0.1:7001"}})
	if err != nil {
		log.Fatal(err)
	}
	defer cache.Close()

	ctx := client.WithSession(context.Background(), client.NewSession())
	fare, err := cache.GetOrLoad(ctx, "fare:LHR-JFK", time.Hour, func(context.Context) ([]byte, error) {
		return []byte("480"), nil // read the database here
	})
	fmt.Println(string(fare), err)
}

func ExampleInject() {
	// The producer puts its task's token in the message.
	ctx := client.WithSession(context.Background(), client.NewSession())
	headers := client.MapCarrier{}
	fmt.Println(client.Inject(ctx, headers), headers[client.Header])

	// The consumer continues the task, or learns that the token was dropped.
	_, err := client.Extract(context.Background(), headers)
	fmt.Println(err)
	_, err = client.Extract(context.Background(), client.MapCarrier{})
	fmt.Println(err)
	// Output:
	// <nil> new
	// <nil>
	// waypoint: the waypoint-token header is missing
}
