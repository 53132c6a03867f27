package server

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// CLIENT TRACKING. A key is listened to from just before its read, which waits for nothing. Whenever the node
// cannot tell whether a key has changed, it invalidates that key, or closes a connection that has prefixes.

// tracking is a connection's. The audience's lock guards its maps.
type tracking struct {
	trackingMode
	// caching says that CLIENT CACHING applies to the next command or transaction.
	caching  bool
	keys     map[*interest]keyTracking
	prefixes []*interest
	// own has the versions of its latest writes, for NOLOOP.
	own map[stamp.Version]struct{}
}

// keyTracking says how a connection tracks one key.
type keyTracking uint8

const (
	byRead keyTracking = 1 << iota
	// byScript is of one that may write. The node cannot tell that script's own new value from another's, and so tells of either
	// only after ownChangeWait, while the key is overdue. A client that renews a lock at each invalidation would otherwise never rest.
	byScript
	overdue
)

type trackingMode struct{ broadcast, optIn, optOut, noLoop bool }

func parseTracking(options [][]byte) (mode trackingMode, prefixes []string, err error) {
	for ; len(options) > 0; options = options[1:] {
		switch option := options[0]; {
		case is(option, "BCAST"):
			mode.broadcast = true
		case is(option, "OPTIN"):
			mode.optIn = true
		case is(option, "OPTOUT"):
			mode.optOut = true
		case is(option, "NOLOOP"):
			mode.noLoop = true
		case is(option, "PREFIX") && len(options) > 1:
			prefixes, options = append(prefixes, string(options[1])), options[1:]
		case is(option, "REDIRECT"):
			return mode, nil, refusal("REDIRECT", "use RESP3, where invalidations come on the connection itself")
		default:
			return mode, nil, errSyntax
		}
	}
	switch {
	case len(prefixes) > 0 && !mode.broadcast:
		err = errors.New("ERR PREFIX option requires BCAST mode to be enabled")
	case mode.broadcast && (mode.optIn || mode.optOut):
		err = errors.New("ERR OPTIN and OPTOUT are not compatible with BCAST")
	case mode.optIn && mode.optOut:
		err = errors.New("ERR You can't use both OPTIN and OPTOUT")
	case mode.broadcast && len(prefixes) == 0:
		prefixes = []string{""}
	}
	return mode, prefixes, err
}

// clientTracking takes the words after CLIENT TRACKING.
func (c *conn) clientTracking(words [][]byte) error {
	a := &c.server.audience
	mode, prefixes, err := parseTracking(words[1:])
	switch {
	case is(words[0], "OFF") && c.ear != nil:
		a.mu.Lock()
		defer a.mu.Unlock()
		a.untrack(c.ear)
		c.ear.catchUp()
		fallthrough
	case is(words[0], "OFF"):
		return c.ok(nil)
	case !is(words[0], "ON"):
		return errSyntax
	case err != nil:
	case c.host == nil:
		err = errStarting
	case c.version != resp.V3:
		err = refusal("CLIENT TRACKING in RESP2", "send HELLO 3 first")
	default:
		err = c.track(mode, prefixes)
	}
	if c.untracked = err != nil && (c.ear == nil || c.ear.tracking == nil); err != nil {
		return err
	}
	return c.ok(nil)
}

func (c *conn) track(mode trackingMode, prefixes []string) error {
	e, a := c.listening(), &c.server.audience
	t := e.tracking
	if t == nil {
		t = &tracking{keys: map[*interest]keyTracking{}}
	} else if t.broadcast != mode.broadcast || t.optIn != mode.optIn || t.optOut != mode.optOut {
		return errors.New("ERR You can't switch BCAST, OPTIN or OPTOUT mode before disabling tracking for this client, and then re-enabling it with a different mode")
	}
	if len(t.prefixes)+len(prefixes) > maxTrackedPrefixes {
		return fmt.Errorf("ERR a connection can track up to %d prefixes", maxTrackedPrefixes)
	}
	var wanted []*interest
	var err error
	for _, prefix := range prefixes {
		if len(prefix) > keyspace.MaxKeyBytes || keyspace.IsMessage(prefix) {
			return errors.New("ERR the prefix is reserved, or longer than any key")
		}
	}
	a.mu.Lock()
	for _, prefix := range prefixes {
		wanted = append(wanted, a.want(e, wire.Topic{Name: prefix, Prefix: true}, false))
	}
	a.mu.Unlock()
	for i := 0; i < len(wanted) && err == nil; i++ {
		err = c.awaitInterest(wanted[i])
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, in := range wanted {
		if err != nil || slices.Contains(t.prefixes, in) {
			a.unwant(e, in)
		} else {
			t.prefixes = append(t.prefixes, in)
			in.addTracker(e)
		}
	}
	if err == nil {
		t.trackingMode, e.tracking = mode, t
	}
	return err
}

func (in *interest) addTracker(e *ear) {
	if in.trackers == nil {
		in.trackers = map[*ear]struct{}{}
	}
	in.trackers[e] = struct{}{}
}

// untrack needs a.mu.
func (a *audience) untrack(e *ear) {
	if e.tracking == nil {
		return
	}
	var spent []*feed.Interest
	for in := range e.tracking.keys {
		if delete(in.trackers, e); len(in.trackers) == 0 {
			delete(a.tracked, in.Name)
			spent = append(spent, &in.Interest)
		}
	}
	for _, in := range e.tracking.prefixes {
		delete(in.trackers, e)
		a.unwant(e, in)
	}
	e.conn.host.Drop(spent...)
	e.tracking = nil
}

func (c *conn) clientCaching(answer []byte) error {
	var t tracking
	if c.ear != nil && c.ear.tracking != nil {
		t.trackingMode = c.ear.tracking.trackingMode
	}
	switch {
	case !is(answer, "YES") && !is(answer, "NO"):
		return errSyntax
	case !t.optIn && !t.optOut:
		c.untracked = c.ear == nil || c.ear.tracking == nil
		return errors.New("ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or OPTOUT mode enabled")
	case is(answer, "YES") != t.optIn:
		return errors.New("ERR CLIENT CACHING YES is only valid in OPTIN mode, and CLIENT CACHING NO in OPTOUT mode")
	}
	c.ear.tracking.caching = true
	c.say("+OK\r\n")
	return nil
}

// trackCommand precedes one that is about to run, and not to be queued.
func (c *conn) trackCommand(cmd *command, args [][]byte) {
	t := c.ear.tracking
	if t == nil || cmd.name == "multi" || cmd.name == "client" {
		return
	}
	wanted := !t.broadcast && t.caching == t.optIn
	t.caching = false
	switch {
	case !wanted:
	case cmd.name == "exec" && c.multi != nil:
		for _, q := range c.multi.queue {
			if q.verb.onlyReads() || q.verb == decideVerb {
				c.trackKeys(keysOf(q.changes), byRead)
			}
		}
	case cmd.name == "watch", strings.HasPrefix(cmd.name, "wp."):
	case cmd.flags&(countsKeys|writes) == countsKeys|writes:
		c.trackKeys(cmd.keys(args), byScript)
	case cmd.flags&(reads|writes) == reads, cmd.flags&countsKeys != 0:
		c.trackKeys(cmd.keys(args), byRead)
	}
}

func (c *conn) trackKeys(keys [][]byte, how keyTracking) {
	e, a := c.ear, &c.server.audience
	if len(keys) == 0 || checkKeys(keys) != nil {
		return
	}
	var fresh []*interest
	a.mu.Lock()
	defer a.mu.Unlock()
	a.makeRoomToTrack(c.host, len(keys))
	for _, key := range keys {
		in := a.tracked[string(key)]
		if in == nil {
			in = &interest{Interest: feed.Interest{Topic: wire.Topic{Name: string(key)}}}
			a.tracked[in.Name], fresh = in, append(fresh, in)
		}
		in.addTracker(e)
		e.tracking.keys[in] |= how
	}
	if reads := a.listen(c.host, fresh...); reads.Cluster != 0 {
		c.session.Merge(&reads)
	}
}

// makeRoomToTrack invalidates some keys, if the node would track too many. Those that nobody reads any more would otherwise stay for good.
func (a *audience) makeRoomToTrack(h Backend, more int) {
	const together = 256
	excess := max(len(a.tracked)+more-maxTrackedKeys, a.crowdedOut/together)
	if excess <= 0 {
		return
	}
	var spent []*feed.Interest
	a.crowdedOut = 0
	for _, in := range a.tracked {
		a.invalidateKey(in, nil)
		if spent = append(spent, &in.Interest); len(spent) >= excess+together/8 {
			break
		}
	}
	h.Drop(spent...)
	for _, e := range a.endBatches() {
		e.send()
	}
}

// invalidateKey reports whether nobody tracks the key any more. The change may be nil.
func (a *audience) invalidateKey(in *interest, change *wire.KeyChange) (spent bool) {
	a.encodeInvalidation(in.Name)
	for e := range in.trackers {
		switch how := e.tracking.keys[in]; {
		case e.tracking.made(change):
		case how&byRead != 0 || change == nil || change.Kind != wire.ChangeSet:
			spent = a.invalidateFor(e, in)
		case how&overdue == 0:
			e.tracking.keys[in] |= overdue
			time.AfterFunc(ownChangeWait, func() { a.invalidateOverdue(e, in) })
		}
	}
	return spent
}

// invalidateFor follows encodeInvalidation.
func (a *audience) invalidateFor(e *ear, in *interest) (spent bool) {
	a.tell(e, a.encoded[0])
	delete(in.trackers, e)
	delete(e.tracking.keys, in)
	if spent = len(in.trackers) == 0; spent {
		delete(a.tracked, in.Name)
	}
	return spent
}

func (a *audience) invalidateOverdue(e *ear, in *interest) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if e.tracking == nil || e.tracking.keys[in]&overdue == 0 {
		return
	}
	if a.encodeInvalidation(in.Name); a.invalidateFor(e, in) {
		e.conn.host.Drop(&in.Interest)
	}
	a.endBatches()
	e.send()
}

func (a *audience) invalidatePrefix(in *interest, change *wire.KeyChange) {
	a.encodeInvalidation(change.Key)
	for e := range in.trackers {
		if user := e.conn.user.Load(); (user == access.Default || user != nil && user.Read.Cover([]byte(change.Key))) && !e.tracking.made(change) {
			a.tell(e, a.encoded[0])
		}
	}
}

func (a *audience) encodeInvalidation(key string) {
	head := resp.AppendBulk(resp.V3.AppendPush(a.encoded[0][:0], 2), "invalidate")
	a.encoded[0] = resp.AppendBulk(resp.AppendArray(head, 1), key)
}

// made reports whether a change is the connection's own set or delete, and it has asked not to hear of those.
func (t *tracking) made(change *wire.KeyChange) bool {
	if change == nil || change.Kind == wire.ChangeExpired {
		return false
	}
	_, own := t.own[change.Version]
	delete(t.own, change.Version)
	return own
}

// noteOwnWrites follows a step. The version of a decision is not known here; see byScript.
func (c *plainSession) noteOwnWrites(step []*request) {
	t, a := c.ear.tracking, &c.server.audience
	if t == nil || !t.noLoop {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if t.own == nil || len(t.own) >= maxOwnTracked {
		t.own = map[stamp.Version]struct{}{}
	}
	for _, r := range step {
		if r.Err == nil && (r.Kind == gateway.Set || r.Kind == gateway.Del) {
			t.own[r.Version()] = struct{}{}
		}
	}
}
