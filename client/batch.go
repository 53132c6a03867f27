package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// reply is an answer, split so that its token needs no allocation.
type reply struct {
	head []byte       // a lone string, or the string that starts an array
	rest []resp.Value // the array's other elements
	err  error
	from *server
	// status says that head is a simple string.
	status bool
	// tokenWait is what the server said of the wait for the token, and travel of that for
	// another region. Without a trace only the latter is told, and comes as tokenWait.
	tokenWait, travel time.Duration
}

func (r *reply) copyFrom(o *reply) {
	r.head, r.rest = append(r.head[:0], o.head...), append(r.rest[:0], o.rest...)
	r.err, r.from, r.tokenWait, r.travel = o.err, o.from, o.tokenWait, o.travel
}

// call is one command. Once sent, it may sit in the queues of several
// connections; the first outcome settles it.
type call struct {
	batch   *batch
	name    string // the command's, if it has a token
	key     string // the first
	text    []byte // the encoded command; constant once sent
	idAt    int    // where in text the write ID starts; 0 if there is none
	idEnd   int
	id      writeID // the latest, which a retry may have put in place of that in text
	mayLand bool    // whether some copy of a write was not refused outright
	values  int     // how many values follow the token in a good reply
	lane    lane
	route   *route
	avoid   *server // the server that failed the last attempt
	conn    *conn   // where the caller is about to queue it

	// The watcher owns these: where it last sent a copy, and when it may send another.
	copiedTo atomic.Pointer[conn]
	copyAt   instant
	copies   atomic.Int32 // those that it has sent
	refused  atomic.Int32 // the copies of a write, the first among them, that surely did nothing
	settled  atomic.Bool
	reply    // written by whoever settles it
}

// way returns the servers that may take the call as it is sent.
func (c *call) way() *route { return cmp.Or(c.batch.via, c.route) }

func (c *call) reads() bool { return c.values > 0 && !c.writes() }

// start begins the text of a command with so many arguments.
func (c *call) start(name string, args int) {
	c.name, c.text = name, resp.AppendBulk(resp.AppendArray(c.text[:0], 1+args), name)
}

// writeDel makes the command a delete, but for its ID.
func (c *call) writeDel(key, token string, options [][]byte) {
	c.start("WP.DEL", 4+len(options))
	c.text = resp.AppendBulk(resp.AppendBulk(c.text, key), token)
	for _, option := range options {
		c.text = resp.AppendBulk(c.text, option)
	}
}

// addRevision adds the option REV.
func (c *call) addRevision(revision int64) {
	c.text = resp.AppendBulkInt(resp.AppendBulk(c.text, "REV"), revision)
}

// addID adds a write ID to the command.
func (c *call) addID(id writeID) {
	c.text = resp.AppendBulk(c.text, "ID")
	c.id, c.idAt = id, len(c.text)
	c.text = id.appendBulk(c.text)
	c.idEnd = len(c.text)
}

// appendCopy appends the command with its latest ID.
func (c *call) appendCopy(dst []byte) []byte {
	return append(c.id.appendBulk(append(dst, c.text[:c.idAt]...)), c.text[c.idEnd:]...)
}

// settle gives the call the outcome of a copy, unless it has one or must wait. The caller must
// not touch the call afterwards, since its batch may be reused at once.
func (c *call) settle(r *reply) {
	if c.awaitsOthers(r.err) || !c.settled.CompareAndSwap(false, true) {
		return
	}
	c.copyFrom(r)
	if b := c.batch; b.pending.Add(-1) == 0 {
		b.done <- struct{}{}
	}
}

// batch is the commands that one caller waits for together.
type batch struct {
	client   *Client
	routes   *routes
	session  *Session
	token    string // the session's token as sent
	calls    []call
	began    instant // when the call did, from which its timeout counts; zero for as it is run
	sentAt   instant // when the last attempt began
	deadline instant
	// pauses counts those before its retries, and turnedAway the attempts that overload refused.
	pauses, turnedAway int
	stranded           bool // it counts in the Client's
	journey
	// chosen, unless nil, takes the calls in place of their routes; see contest.go.
	chosen *server
	// attempts and tokenWait are sums for Options.Trace.
	attempts  int
	tokenWait time.Duration
	// failFast gives up where it would have to pause.
	failFast bool
	// timeout, unless zero, replaces the client's.
	timeout time.Duration
	// turn, unless zero, spreads the batches of a bulk load over their keys' replicas.
	turn int
	// takesStale leaves STALE in the calls that got it, and does not fail.
	takesStale bool
	// counted are the counts that its reads are in; see hot.go.
	counted []*atomic.Int32

	pending atomic.Int32
	done    chan struct{}
	// shared marks a batch that a queue may still point to after its caller has
	// left. It goes to the garbage collector instead of the pool.
	shared atomic.Bool
}

func (c *Client) newBatch() *batch {
	b, _ := c.batches.Get().(*batch)
	if b == nil {
		all := new(struct {
			batch
			first [1]call
			head  [96]byte
			rest  [6]resp.Value
			text  [320]byte
		})
		b = &all.batch
		all.first[0].head, all.first[0].rest, all.first[0].text = all.head[:0], all.rest[:0], all.text[:0]
		b.done, b.calls = make(chan struct{}, 1), all.first[:0]
	}
	b.client, b.routes = c, c.routes.Load()
	return b
}

// add appends a call. The pointer is good until the next add.
func (b *batch) add(lane lane, route *route, values int) *call {
	b.calls = slices.Grow(b.calls, 1)[:len(b.calls)+1]
	c := &b.calls[len(b.calls)-1]
	c.batch, c.lane, c.route, c.values = b, lane, route, values
	return c
}

func (b *batch) release() {
	b.uncountReads()
	if b.shared.Load() || len(b.calls) > maxPooledCalls {
		return
	}
	for i := range b.calls {
		c := &b.calls[i]
		if cap(c.text) > maxPooledBytes {
			c.text = nil
		}
		clear(c.rest)
		*c = call{text: c.text[:0], reply: reply{head: c.head[:0], rest: c.rest[:0]}}
	}
	pool := &b.client.batches
	*b = batch{calls: b.calls[:0], counted: b.counted, done: b.done}
	pool.Put(b)
}

// attempt sends every call once and waits until all are settled. It needs no
// timer: the watcher settles calls that pass their deadline.
func (b *batch) attempt(ctx context.Context, now instant) error {
	b.client.pace.callers.Add(1)
	defer b.client.pace.callers.Add(-1)
	b.sentAt = now
	b.pending.Store(int32(len(b.calls)))
	var draw uint32
	for i := range b.calls {
		c := &b.calls[i]
		s := b.chosen
		if s == nil || s.away.Load() {
			s = c.way().pickInTurn(b.turn, c.avoid)
		}
		c.conn = s.connFor(c.lane, &draw)
	}
	var toRead *conn
	for i := range b.calls {
		if conn := b.calls[i].conn; conn != nil && conn.sendAll(b.calls[i:], now) {
			toRead = conn
		}
	}
	if b.client.watcher.rouse(now) {
		defer b.client.watcher.lull()
	}
	if toRead != nil {
		toRead.readAsCaller(ctx, b)
	}
	ends := ctx.Done()
	if ends == nil { // a receive costs half as much as a select
		<-b.done
		return nil
	}
	select {
	case <-b.done:
		return nil
	case <-ends:
		return b.giveUp(ctx.Err())
	}
}

// giveUp ends an attempt whose caller leaves, so that no call is sent or copied any more.
// It returns nil if the answers came first.
func (b *batch) giveUp(err error) error {
	if b.pending.Load() == 0 {
		<-b.done
		return nil
	}
	b.shared.Store(true)
	for i := range b.calls {
		b.calls[i].settled.Store(true)
	}
	return err
}
