package server

import (
	"sync"
	"sync/atomic"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/resp"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/token"
)

// shape says what a request's reply is made of.
type shape uint8

const (
	text        shape = iota // buf, which is complete
	heldText                 // buf, once released
	awaited                  // nothing: the connection's goroutine reads the outcome
	tokenOnly                // the new token
	tokenValues              // the new token, then each value
	tokenView                // the new token, a token for how far the values hold, then each value
	tokenTicket              // the new token, the value, and a ticket if that is missing
)

// maxKeptBytes is the most that a pooled request keeps in buffers. It leaves
// room for a text, which may grow a little past smallBytes before it is sealed.
const maxKeptBytes = 2 * smallBytes

// request is one place in a connection's line of replies.
type request struct {
	host.Call
	shape    shape
	version  resp.Version
	released atomic.Bool
	// weight is its share of the window: more than 1 for a large command.
	weight int
	// buf holds the text, or copies of the Op's keys and value.
	buf  []byte
	next *request
	// laterAs is its number, if it was overtaken.
	laterAs int64
}

// Texts have a pool of their own, since their buffers grow to hold a whole run
// of replies. Mixed with the others, nearly every one would have to grow again.
var (
	requestPool = sync.Pool{New: func() any { return new(request) }}
	textPool    = sync.Pool{New: requestPool.New}
)

func (s shape) pool() *sync.Pool {
	if s == text {
		return &textPool
	}
	return &requestPool
}

func newRequest(s shape) *request {
	r := s.pool().Get().(*request)
	r.shape, r.weight = s, 1
	return r
}

func (r *request) free() {
	size := cap(r.buf)
	for i := range r.Results {
		size += cap(r.Results[i].Value)
	}
	if size > maxKeptBytes || r.shape == heldText {
		return
	}
	r.Reset()
	r.buf, r.next = r.buf[:0], nil
	r.shape.pool().Put(r)
}

// keep copies b out of the connection's input. Earlier copies stay good if buf moves.
func (r *request) keep(b []byte) []byte {
	at := len(r.buf)
	r.buf = append(r.buf, b...)
	return r.buf[at:len(r.buf):len(r.buf)]
}

func (r *request) largestValue() (size int) {
	for i := range r.Results {
		size = max(size, len(r.Results[i].Value))
	}
	return size
}

func (c *conn) appendReply(dst []byte, r *request) []byte {
	switch {
	case r.shape == text || r.shape == heldText:
		return append(dst, r.buf...)
	case r.Err != nil:
		return c.appendError(dst, r.Err.Error())
	}
	dst = c.appendHead(dst, r.shape, len(r.Results), &r.Token)
	if r.shape == tokenOnly {
		return dst
	}
	if r.shape == tokenView {
		dst = appendToken(dst, new(r.Until()))
	}
	for i := range r.Results {
		dst = appendValue(dst, r.version, &r.Results[i])
	}
	switch {
	case r.shape != tokenTicket:
		return dst
	case r.Results[0].Found:
		return r.version.AppendNull(dst)
	}
	return resp.AppendBulk(dst, appendTicket(nil, &r.Results[0].Ticket, r.Token.Cluster, r.Keys[0]))
}

// appendHead starts the reply of a WP.* command, up to and including its token.
func (c *conn) appendHead(dst []byte, s shape, values int, t *token.Token) []byte {
	switch s {
	case tokenValues:
		dst = resp.AppendArray(dst, 1+values)
	case tokenView, tokenTicket:
		dst = resp.AppendArray(dst, 2+values)
	default:
	}
	var scratch [256]byte
	text := t.Append(scratch[:0])
	c.meter.Token(len(text))
	return resp.AppendBulk(dst, text)
}

func appendToken(dst []byte, t *token.Token) []byte {
	var scratch [256]byte
	return resp.AppendBulk(dst, t.Append(scratch[:0]))
}

func appendValue(dst []byte, v resp.Version, r *node.Result) []byte {
	if !r.Found {
		return v.AppendNull(dst)
	}
	return resp.AppendBulk(dst, r.Value)
}

// requests is a queue.
type requests struct {
	first, last *request
	n           int // the sum of their weights
}

func (q *requests) push(r *request) { q.take(&requests{r, r, r.weight}) }

// take moves all of from, which is not empty, to the end of q.
func (q *requests) take(from *requests) {
	if q.n == 0 {
		q.first = from.first
	} else {
		q.last.next = from.first
	}
	q.last = from.last
	q.n += from.n
	*from = requests{}
}

func (q *requests) firstReady() bool { return q.first != nil && q.first.ready() }

func (r *request) ready() bool { return r.shape == text || r.Ready() || r.released.Load() }

func (q *requests) pop() *request {
	r := q.first
	if q.first, q.n = r.next, q.n-r.weight; q.n == 0 {
		q.last = nil
	}
	return r
}
