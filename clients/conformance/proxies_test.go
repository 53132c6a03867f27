//go:build node

package conformance

import (
	"net/http"
	"strings"

	"github.com/waypoint-cache/waypoint/client"
)

// A Node.js proxy replaces a browser's cookies only if the response has its name.
func senderComesBack(s *stage) {
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, s.driver+"/run", strings.NewReader(encode(s.east, s.get("k"))))
	must(s.T, err)
	request.Header.Set(client.Header, s.token)
	request.Header.Set("Waypoint-Sender", "proxy")
	response, err := http.DefaultClient.Do(request)
	must(s.T, err)
	defer response.Body.Close()
	if got := response.Header.Values("Waypoint-Sender"); len(got) != 1 || got[0] != "proxy" {
		s.Errorf("got %q", got)
	}
}
