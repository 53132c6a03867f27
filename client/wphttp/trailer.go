package wphttp

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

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
	answered string // the request's token, if the response is known to be for it
	request  *http.Request
	promised bool
	length   int64 // negative if it is unknown

	closed    atomic.Bool
	reading   sync.Mutex
	bytesRead int64
	end       error // that of the first read which failed or met the end
	drained   bool  // by Close, so the end is no longer that of a whole body
}

// How long Close waits for the end, and how much of the body may come before that.
const closePatience, closeBytes = 250 * time.Millisecond, 4 << 10

// errLeftEarly is from a Close that had less than closePatience.
var errLeftEarly = fmt.Errorf("the deadline left no time to wait for the stream's end: %w", client.ErrNoToken)

// patience leaves a task most of the time before its deadline.
func (b *trailedBody) patience() time.Duration {
	if deadline, ok := b.request.Context().Deadline(); ok {
		return min(closePatience, time.Until(deadline)/4)
	}
	return closePatience
}

// Close first looks for a stream's end, since a decoder stops at its document's last byte.
// That brings the trailer, or shows that the response was broken off for want of one.
func (b *trailedBody) Close() error {
	if b.closed.Swap(true) || !b.promised && !b.mayBreakOff() || !b.reading.TryLock() { // it is closed to interrupt a read
		return b.ReadCloser.Close()
	}
	defer b.reading.Unlock()
	closeBody := sync.OnceValue(b.ReadCloser.Close)
	patience := b.patience()
	timer := time.AfterFunc(patience, func() { _ = closeBody() })
	defer timer.Stop()
	for rest := make([]byte, closeBytes); b.end == nil && len(rest) > 0; {
		n, _ := b.read(rest)
		rest = rest[n:]
	}
	b.drained = true
	gaveUp, left := !timer.Stop(), b.request.Context().Err() != nil || os.IsTimeout(b.end)
	if gaveUp && !left && patience < closePatience && !errors.Is(b.end, io.EOF) {
		b.end = errLeftEarly
	} else if gaveUp || left {
		b.end = io.EOF
	}
	if !errors.Is(b.end, io.EOF) {
		return errors.Join(b.end, closeBody())
	}
	return closeBody() // to leave a stream that goes on is no error
}

func (b *trailedBody) mayBreakOff() bool {
	return b.length < 0 && b.response.Header.Get(client.Header) != ""
}

func (b *trailedBody) Read(p []byte) (int, error) {
	b.reading.Lock()
	defer b.reading.Unlock()
	if b.drained {
		return 0, http.ErrBodyReadAfterClose
	}
	n, err := b.read(p)
	b.bytesRead += int64(n)
	if !b.promised || n == 0 || b.bytesRead != b.length {
		return n, err
	}
	// Whoever knows the length takes the last byte for the end, so that waits for the trailer.
	for more := 0; err == nil && more == 0; {
		more, err = b.read(make([]byte, 1))
	}
	if !errors.Is(err, io.EOF) {
		return n - 1, cmp.Or(err, http.ErrContentLength)
	}
	return n, err
}

func (b *trailedBody) read(p []byte) (n int, err error) {
	defer func() { b.end = cmp.Or(b.end, err) }()
	n, err = b.ReadCloser.Read(p)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	if tokens := b.response.Trailer.Values(client.Header); len(tokens) > 0 {
		if err := b.session.MergeReply(b.answered, tokens); err != nil {
			return n, fmt.Errorf("in the trailer: %w", err)
		}
	} else if b.promised {
		dropping.Store(b.request.URL.Host, true)
		return n, fmt.Errorf("in the trailer, which a proxy has dropped though it passed TE on; try again: %w", client.ErrNoToken)
	}
	return n, err
}
