package wphttp

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
)

// writer is the ResponseWriter that a handler sees. It has every method that can begin a
// response, whichever the writer around it has, or http.ResponseController would unwrap
// past it and send a header without the held status and the token.
type writer struct{ *reply }

func (w writer) Header() http.Header         { return w.w.Header() }
func (w writer) Unwrap() http.ResponseWriter { return w.w }
func (w writer) Flush()                      { _ = w.FlushError() }

func (w writer) FlushError() error {
	if _, ok := find[http.Flusher](w.w); !ok {
		if _, ok = find[interface{ FlushError() error }](w.w); !ok {
			return http.ErrNotSupported // so what is held stays held
		}
	}
	w.release(streaming)
	if w.bytesLeft == 0 { // the handler ends its response early, and goes on with other work
		w.finish()
	}
	return http.NewResponseController(w.w).Flush()
}

func (w writer) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	hijacker, ok := find[http.Hijacker](w.w)
	if !ok {
		return nil, nil, http.ErrNotSupported
	}
	w.release(atEnd)
	w.finish()
	return hijacker.Hijack()
}

// ReadFrom passes on only what need not be held, so that files still go by sendfile.
func (w writer) ReadFrom(src io.Reader) (n int64, err error) {
	if !w.released() {
		n, err = io.CopyN(w.reply, src, maxHeldBytes+1)
	}
	if err == nil && w.bytesLeft < 0 {
		rest, err := io.Copy(w.w, src)
		return n + rest, err
	}
	if err == nil && w.bytesLeft > 1 {
		var most int64
		most, err = copyN(w.w, src, w.bytesLeft-1)
		n, w.bytesLeft = n+most, w.bytesLeft-most
	}
	if errors.Is(err, io.EOF) {
		return n, nil
	} else if err != nil {
		return n, err
	}
	rest, err := io.Copy(w.reply, src)
	return n + rest, err
}

// copyN is io.CopyN, but adds no limit around another, which would hide a file from sendfile.
func copyN(dst io.Writer, src io.Reader, most int64) (n int64, err error) {
	if limited, ok := src.(*io.LimitedReader); ok {
		n, err = io.CopyN(dst, limited.R, min(most, limited.N))
		limited.N -= n
		return n, err
	}
	return io.CopyN(dst, src, most)
}

func (w writer) Push(target string, opts *http.PushOptions) error {
	if pusher, ok := find[http.Pusher](w.w); ok {
		return pusher.Push(target, opts)
	}
	return http.ErrNotSupported
}

// CloseNotify is for Gin's streams.
func (w writer) CloseNotify() <-chan bool {
	if notifier, ok := find[interface{ CloseNotify() <-chan bool }](w.w); ok {
		return notifier.CloseNotify()
	}
	return nil
}

// find unwraps w until it is a T.
func find[T any](w http.ResponseWriter) (T, bool) {
	for {
		found, ok := w.(T)
		wrapper, wraps := w.(interface{ Unwrap() http.ResponseWriter })
		if ok || !wraps {
			return found, ok
		}
		w = wrapper.Unwrap()
	}
}
