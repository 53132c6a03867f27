package server

import (
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// Nobody knows how large a read is until it has run. So a read may bring only small
// values with it, and for the others it gets their versions and sizes. That is the
// part which waits for consistency, and which the 100 ms bound. The reply then
// claims its memory, and the values are fetched by version, a piece at a time, so
// that they hold up neither the node nor a link.

var (
	errReplaced = errors.New("a value was replaced before it was fetched")
	errHungUp   = errors.New("ERR the connection is closed")
)

// allow sets how large the values that a read brings with it may be.
func (c *pipeline) allow(r *request) {
	bytes := min(len(r.Keys)*smallBytes, maxAllowance)
	if !c.server.unread.short() && c.server.allowed.take(bytes) {
		r.allowance = bytes
	} else {
		bytes = minAllowance
	}
	r.MaxValue = bytes / len(r.Keys)
}

func size(r *gateway.Result) int { return len(r.Value) + r.Withheld }

func totalSize(results []gateway.Result) (bytes int) {
	for i := range results {
		bytes += size(&results[i])
	}
	return bytes
}

// body is a large reply, whose memory is reserved until it is queued or dropped.
type body struct {
	chunks   []*socket.Buffer
	reserved int
}

func (b *body) write(p []byte) {
	for len(p) > 0 {
		if n := len(b.chunks); n == 0 || len(b.chunks[n-1].B) == chunkBytes {
			chunk := socket.NewBuffer()
			chunk.B = slices.Grow(chunk.B, min(chunkBytes, b.reserved))
			b.chunks = append(b.chunks, chunk)
		}
		last := b.chunks[len(b.chunks)-1]
		n := min(len(p), chunkBytes-len(last.B))
		last.B, p = append(last.B, p[:n]...), p[n:]
	}
}

func (b *body) writeValue(f form, v resp.Version, r *gateway.Result) {
	var scratch [framingBytes]byte
	if !f.givesValue(r) {
		b.write(f.append(nil, v, r))
		return
	}
	b.write(resp.AppendBulkHeader(scratch[:0], len(r.Value)))
	b.write(r.Value)
	b.write([]byte("\r\n"))
}

// queueInChunks is append, for a reply that may be large. It queues b once that is a chunk, and returns another
// buffer to go on with. A buffer that grew further would go back to the pool, and from there to any connection.
func (c *pipeline) queueInChunks(b *socket.Buffer, p []byte) *socket.Buffer {
	for len(p) > smallBytes && len(b.B)+len(p) > chunkBytes {
		n := max(chunkBytes-len(b.B), 0)
		b.B, p = append(b.B, p[:n]...), p[n:]
		c.sock.Queue(b)
		b = socket.NewBuffer()
	}
	b.B = append(b.B, p...)
	return b
}

// dispose hands each chunk of b to take, and ends b's reservation.
func (c *pipeline) dispose(b *body, take func(*socket.Buffer)) {
	for _, chunk := range b.chunks {
		take(chunk)
	}
	c.backedUp() // counts what was queued first, so that the room never seems free
	c.server.unread.release(int64(b.reserved))
	*b = body{}
}

// startGathering completes a WP.* read in the background, if it has finished with
// values withheld. It needs c.mu.
func (c *pipeline) startGathering(r *request) {
	if r.gathering || !r.incomplete() || r.runCommand() {
		return
	}
	r.gathering = true
	go func() {
		b, err := c.gather(r)
		c.mu.Lock()
		r.body, r.Err = b, err
		r.released.Store(true)
		c.mu.Unlock()
		c.Deliver()
	}()
}

// gather returns the values of a read that has withheld some. If it has to read
// again, it changes r's outcome to the later one. Any goroutine may call it.
func (c *pipeline) gather(r *request) (*body, error) {
	for attempt := 1; ; attempt++ {
		if totalSize(r.Results) > keyspace.MaxReadBytes {
			return nil, gateway.ErrTooLarge
		}
		b := &body{reserved: max(totalSize(r.Results)+len(r.Results)*framingBytes, r.needs)}
		if err := c.server.unread.reserve(b.reserved, &c.unread, c.server.abandon); err != nil {
			return nil, err
		}
		var err error
		if attempt > attemptsInPieces || r.trials != nil && r.Results[0].Withheld > 0 && r.hasCollection() { // no version names an excerpt
			err = c.readAgain(r, keyspace.MaxValueBytes, b.reserved)
		}
		if err == nil {
			err = c.fetchAll(r, b)
		}
		if err == nil {
			return b, nil
		}
		c.dispose(b, (*socket.Buffer).Free)
		if errors.Is(err, errReplaced) {
			err = c.readAgain(r, r.MaxValue, 0)
		} else if errors.Is(err, errNoRoom) && attempt <= 2*attemptsInPieces {
			err = nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// readAgain replaces r's outcome by that of a new read.
func (c *pipeline) readAgain(r *request, maxValue, transfer int) error {
	again := &host.Call{Op: gateway.Op{Kind: r.Kind, Plain: r.Plain, ReadsThrough: r.ReadsThrough, Load: r.Load, Keys: r.Keys, Token: r.Token, MaxValue: maxValue, Transfer: transfer}}
	again.OwnReplica, again.Exact, again.Excerpts, again.Value = r.OwnReplica, r.Exact, r.trials != nil, r.trials
	call := c.call
	if transfer > 0 {
		call = c.fetch // in turn, or a node would copy every reader's values in one batch
	}
	if err := call(again); err != nil {
		return err
	}
	r.Results, r.Verdicts, r.Token, r.reread = again.Results, again.Verdicts, again.Token, &again.Op
	return nil
}

// fetchAll writes all of r's values to b.
func (c *pipeline) fetchAll(r *request, b *body) error {
	for first := 0; first < len(r.Results); {
		piece := &host.Call{Op: gateway.Op{Kind: gateway.Fetch, Token: r.Token}}
		end := first
		for ; end < len(r.Results) && piece.Transfer < pieceBytes; end++ {
			if bytes := r.Results[end].Withheld; bytes > 0 {
				piece.Keys = append(piece.Keys, r.Keys[end])
				piece.Transfer, piece.MaxValue = piece.Transfer+bytes, max(piece.MaxValue, bytes)
			}
		}
		if err := c.fetch(piece); err != nil {
			return err
		}
		for fetched := piece.Results; first < end; first++ {
			result := r.Results[first]
			if result.Withheld > 0 {
				if !fetched[0].Found || fetched[0].Version != result.Version {
					return errReplaced
				}
				result.Value, fetched = fetched[0].Value, fetched[1:]
			}
			if r.form.style == asOutcome {
				return c.writeOutcome(r, b, &result)
			}
			b.writeValue(r.form, r.version, &result)
		}
	}
	return nil
}

func (c *pipeline) fetch(piece *host.Call) error {
	if len(piece.Keys) == 0 {
		return nil
	}
	turn := <-c.server.pieces
	defer func() { c.server.pieces <- turn }()
	turn.Await() // a local fetch never blocks, so a node with one thread would read no input until the last
	return c.call(piece)
}

// bell is the Caller of a Call that is not in a connection's line.
type bell chan struct{}

func (b bell) Deliver() { close(b) }

// call runs one Call to its end.
func (c *pipeline) call(call *host.Call) error {
	if c.sock.Failed() {
		return errHungUp
	}
	done := make(bell)
	call.Caller = done
	c.host.Submit([]*host.Call{call}, false)
	if !call.Ready() {
		select {
		case <-done:
		case <-c.server.abandon:
			return errAbandoned
		}
	}
	return call.Err
}
