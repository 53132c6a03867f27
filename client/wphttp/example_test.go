package wphttp_test

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
)

func Example() {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) {
		// Cache calls and calls to other services use the request's context.
	})
	service := httptest.NewServer(wphttp.Handler(mux, "GET /search"))
	defer service.Close()

	show := func(caller *http.Client, path string) {
		ctx := client.WithSession(context.Background(), client.NewSession())
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, service.URL+path, nil)
		response, err := caller.Do(request)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(path, response.Status)
		_ = response.Body.Close()
	}
	show(http.DefaultClient, "/search")
	show(http.DefaultClient, "/pay")
	show(&http.Client{Transport: wphttp.Transport{}}, "/pay")
	// Output:
	// /search 200 OK
	// /pay 400 Bad Request
	// /pay 200 OK
}
