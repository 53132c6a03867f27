package wphttp

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/waypoint-cache/waypoint/client"
)

// promiseKey is in a response whose token will follow in a trailer, whether or not its session moves on.
const promiseKey = "Waypoint-Trailer"

// dropping holds the hosts that a promised trailer has failed to come from. They are asked for
// no more, and so break a response off if they must, and no other.
var dropping sync.Map

// askForTrailers reports whether it did.
func askForTrailers(request *http.Request) bool {
	if _, drops := dropping.Load(request.URL.Host); drops {
		request.Header.Del("Te")
		return false
	}
	request.Header.Set("Te", "trailers")
	return true
}

// trailedBody merges the token in a response's trailer at the end of its body.
type trailedBody struct {
	io.ReadCloser
	response *http.Response
	session  *client.Session
	host     string
	promised bool
}

func (b trailedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	if tokens := b.response.Trailer.Values(client.Header); len(tokens) > 0 {
		if err := b.session.MergeHeader(tokens); err != nil {
			return n, fmt.Errorf("in the trailer: %w", err)
		}
	} else if b.promised {
		dropping.Store(b.host, true)
		return n, fmt.Errorf("in the trailer, which a proxy has dropped though it passed TE on; try again: %w", client.ErrNoToken)
	}
	return n, err
}
