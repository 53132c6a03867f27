package wphttp

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/waypoint-cache/waypoint/client"
)

// The bodies and connections through which a client.Stream sees what is sent and received.

// hasBody reports whether a response with this status goes on after its header.
func hasBody(request *http.Request, status int) bool {
	return request.Method != http.MethodHead && status != http.StatusNoContent && status != http.StatusNotModified
}

func hasContent(body io.ReadCloser) bool { return body != nil && body != http.NoBody }

// isStreamed reports whether a caller may use the cache between a request's header and its end.
func isStreamed(request *http.Request) bool {
	inMemory := request.GetBody != nil && request.ContentLength > 0
	return hasContent(request.Body) && !inMemory || request.Header.Get("Upgrade") != ""
}

// sentBody is a streamed request's.
type sentBody struct {
	io.ReadCloser
	ctx    context.Context
	stream *client.Stream
}

func (b sentBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err := b.stream.Cover(b.ctx); err != nil {
		return 0, err
	}
	return n, err
}

type receivedBody struct {
	io.ReadCloser
	stream *client.Stream
}

func (b receivedBody) Read(p []byte) (int, error) {
	defer b.stream.Received()
	return b.ReadCloser.Read(p)
}

// switched is either end of a connection after a switch of protocols.
type switched struct {
	receivedBody
	ctx context.Context
	out io.Writer
}

func (c switched) Write(p []byte) (int, error) {
	if err := c.stream.Cover(c.ctx); err != nil {
		_ = c.ReadCloser.Close()
		return 0, err
	}
	return c.out.Write(p)
}

func (c switched) Close() error {
	return errors.Join(c.stream.Cover(c.ctx), c.ReadCloser.Close())
}

// follow has a response's body keep the session up to date.
func follow(ctx context.Context, stream *client.Stream, response *http.Response) {
	marked, body := stream.Follow(response.Header.Values(client.Header)), receivedBody{response.Body, stream}
	if out, writable := response.Body.(io.Writer); writable {
		response.Body = switched{body, ctx, out}
	} else if marked && hasContent(response.Body) {
		response.Body = body
	}
}

// hijacked is a connection that a handler has taken over.
type hijacked struct {
	net.Conn
	covered switched
	writing sync.Mutex
	unsent  *handshake // nil unless the handler has yet to write its response's header by hand
}

func takeOver(ctx context.Context, stream *client.Stream, conn net.Conn, buffered *bufio.Reader) *hijacked {
	in := struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(buffered, int64(buffered.Buffered())), conn), conn}
	return &hijacked{Conn: conn, covered: switched{receivedBody{in, stream}, ctx, conn}}
}

func (c *hijacked) Read(p []byte) (int, error) { return c.covered.Read(p) }
func (c *hijacked) Close() error               { return c.covered.Close() }

// NetConn returns the connection beneath, as that of a tls.Conn does.
func (c *hijacked) NetConn() net.Conn { return c.Conn }

// CloseWrite is for tunnels.
func (c *hijacked) CloseWrite() error {
	half, ok := c.Conn.(interface{ CloseWrite() error })
	if !ok || c.covered.stream.Cover(c.covered.ctx) != nil {
		return c.Close()
	}
	return half.CloseWrite()
}

func (c *hijacked) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.unsent == nil {
		return c.covered.Write(p)
	}
	whole, err := c.unsent.take(p)
	if err == nil && whole != nil {
		c.unsent = nil
		_, err = c.covered.Write(whole)
	}
	if err != nil {
		return 0, errors.Join(err, c.Conn.Close())
	}
	return len(p), nil
}
