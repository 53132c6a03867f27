package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A mark stands for all that a region has acknowledged. This file has how a Client learns its
// region's mark, which Clients speak for a session, and how marks become an ordinary past.

// Sync adds to the session every write that any region has acknowledged. It is for a task that
// came without a token, such as a webhook's, or whose callee never answered. It takes a round trip
// to the furthest region, and fails while one is cut off. The session is then unchanged.
func (c *Client) Sync(ctx context.Context) error {
	s, err := SessionFrom(ctx)
	if err != nil {
		return err
	}
	s.noteClient(c)
	return c.sync(ctx, s, "ALL")
}

// resolveMarks comes before each call.
func (c *Client) resolveMarks(ctx context.Context, s *Session) error {
	s.noteClient(c)
	if len(c.ownMarks(s.state().marks)) == 0 {
		return nil
	}
	return c.sync(ctx, s)
}

// ownMarks leaves out those that are only for other clusters.
func (c *Client) ownMarks(marks token.Marks) token.Marks {
	if mark := c.mark.Load(); mark != nil && c.opts.SeveralClusters {
		marks, _ = marks.Split(mark.Cluster)
	}
	return marks
}

func (c *Client) sync(ctx context.Context, s *Session, options ...string) error {
	before, start := s.state(), time.Now()
	b := c.newBatch()
	defer b.release()
	b.session, b.token = s, c.spell(before.text)
	b.addKeyless(0, "WP.SYNC", append([]string{before.marks.JoinTo(b.token)}, options...)...)
	err := b.run(ctx)
	if c.opts.Trace != nil {
		b.trace(ctx, start, err)
	}
	if err != nil {
		return s.noteFailure(err)
	}
	defer b.leaveTrail()
	return s.resolved(before, string(b.calls[0].head))
}

// spell returns a token as c's servers take it, if marks of any cluster may follow.
func (c *Client) spell(text string) string {
	if c.opts.SeveralClusters {
		return token.Among + text
	}
	return text
}

// addKeyless adds a command for any server, whose reply has so many values.
func (b *batch) addKeyless(values int, name string, args ...string) {
	cmd := b.add(mainLane, b.routes.any, values)
	cmd.start(name, len(args))
	for _, arg := range args {
		cmd.text = resp.AppendBulk(cmd.text, arg)
	}
}

// readMark asks for the region's mark, so that opening a stream never waits for it. While
// none of its servers can be reached, as after its retirement, that of the region which answers stands in.
func (c *Client) readMark(ctx context.Context) {
	r, err := c.ask(ctx, "WP.PIN", token.New)
	if Retryable(err) {
		signal(c.stale)
	} else if err == nil {
		c.noteMark(r.head)
	}
}

func (c *Client) noteMark(text []byte) {
	if mark, ok := token.ParseMark(string(text)); ok {
		c.mark.Store(&mark)
	}
}

// markedCluster returns zero until the Client has its mark.
func (c *Client) markedCluster() uint32 {
	if mark := c.mark.Load(); mark != nil {
		return mark.Cluster
	}
	return 0
}

// openClients lists a process's Clients, the oldest first.
type openClients struct {
	mu  sync.Mutex
	all []*Client
}

var dialled openClients

func (o *openClients) add(c *Client) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.all = append(o.all, c)
}

func (o *openClients) remove(c *Client) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.all = slices.DeleteFunc(o.all, func(other *Client) bool { return other == c })
}

// homes returns the Clients that mark a session's streams and stamp its messages: the last that it
// called, or else the oldest of its token's cluster, or else the oldest. A wrong choice can only get a refusal.
func (o *openClients) homes(s *Session) []*Client {
	cluster := token.ClusterOf(s.state().text)
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.all) == 0 {
		return nil
	}
	at := slices.Index(o.all, s.client.Load())
	if at < 0 {
		at = max(0, slices.IndexFunc(o.all, func(c *Client) bool { return cluster != 0 && c.markedCluster() == cluster }))
	}
	homes := []*Client{o.all[at]}
	for _, c := range o.all {
		if c.opts.SeveralClusters && homes[0].opts.SeveralClusters &&
			!slices.ContainsFunc(homes, func(h *Client) bool { return h.markedCluster() == c.markedCluster() }) {
			homes = append(homes, c)
		}
	}
	return homes
}
