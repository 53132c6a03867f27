package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Source is a running Redis or Valkey, or one of its cluster's servers. A transfer changes nothing there.
type Source struct {
	// URL may have a password, which comes before Password.
	URL, Password string
	// Match is a glob of the keys that are wanted.
	Match string
	// Warn is told of signs that not all is read that was meant.
	Warn func(string)
}

// FromRedis reads a source's keys for a cluster that is not at hand. Their deadlines go by
// this machine's clock, which the source's must bear out.
func FromRedis(ctx context.Context, source Source, sink Sink) error {
	w := &walk{Source: source, now: time.Now, doubtsClock: true}
	return w.connected(func() error {
		return w.each(ctx, func(ctx context.Context, p *primary) error {
			return p.scan(ctx, func(keys []Row) error { return p.readAll(ctx, keys, sink) })
		})
	})
}

// walk goes through the keys of one primary after another.
type walk struct {
	Source
	servers valkey.Client
	// database is named as in INFO.
	database string
	now      Clock
	// inCluster says that every primary is walked, and doubtsClock that now is this machine's own.
	inCluster, doubtsClock bool
	// visited has the primaries that have been reached, in order.
	visited []*primary
	leftOut leftOutKeys
	// mu is held during each exchange, so that the source has one set of replies in memory.
	mu sync.Mutex
}

// primary is one server of a walk.
type primary struct {
	*walk
	server valkey.Client
	// addr is empty unless it is in a cluster. RunID and role are what its INFO first said.
	addr, runID, role string
	// own is nil unless it is in a cluster.
	own *slots
	// timesFields and hasEvicted are what its INFO last said: that some field of a hash has a TTL, and that it has evicted a key.
	timesFields, hasEvicted bool
}

var (
	errSlotsMoved = errors.New("its slots changed hands while it was read, so keys may be missing; run this again")
	errReplaced   = errors.New("it was restarted or replaced while it was read, so keys may be missing; run this again")
)

// visitor does the work on one primary.
type visitor func(context.Context, *primary) error

// connected does some work while the source is connected. Its error includes any LeftOutError, if nothing else failed.
func (w *walk) connected(work func() error) error {
	opts, err := w.options()
	if err != nil {
		return err
	}
	if w.servers, err = valkey.NewClient(opts); err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	defer w.servers.Close()
	w.database, w.inCluster = fmt.Sprint("db", opts.SelectDB), w.servers.Mode() == valkey.ClientModeCluster
	if err := work(); err != nil {
		return fmt.Errorf("copying the source: %w", err)
	}
	return w.leftOut.err()
}

func (w *walk) each(ctx context.Context, visit visitor) error {
	if w.inCluster {
		return w.cluster(ctx, visit)
	}
	return (&primary{walk: w, server: w.servers}).all(ctx, visit)
}

// primaryOf returns the last visited that had a key's slot, or nil.
func (w *walk) primaryOf(key string) *primary {
	for _, p := range slices.Backward(w.visited) {
		if p.own == nil || p.own[keyspace.Slot([]byte(key))] {
			return p
		}
	}
	return nil
}

func (p *primary) do(ctx context.Context, commands ...valkey.Completed) []valkey.ValkeyResult {
	replies, _, _ := p.timed(ctx, commands)
	return replies
}

// timed runs commands, at times from asked until slack later, which allows for rounding to milliseconds.
//
// They do not count as a use of their keys, by which the source evicts. That is a setting
// of the connection, which may be new. Redis before 7.2 refuses it.
func (p *primary) timed(ctx context.Context, commands []valkey.Completed) (replies []valkey.ValkeyResult, asked time.Time, slack time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	asked = p.now()
	replies = p.server.DoMulti(ctx, slices.Insert(commands, 0, p.server.B().ClientNoTouch().On().Build())...)[1:]
	return replies, asked, p.now().Sub(asked) + 3*time.Millisecond
}

// cluster walks servers until every slot has been read from one that had all its keys
// throughout. A replica is asked again after the others, since it may have taken over.
func (w *walk) cluster(ctx context.Context, visit visitor) error {
	servers := w.servers.Nodes()
	var assigned, read slots
	for {
		var silent error
		walked := false
		for addr, server := range servers {
			p := &primary{walk: w, server: server, addr: addr}
			before, err := p.ownership(ctx)
			if err != nil {
				silent = errors.Join(silent, fmt.Errorf("%s: %w", addr, err))
				continue
			}
			assigned.add(&before.assigned)
			if before.own.outside(&read) == 0 {
				continue
			}
			if err := p.allSlots(ctx, before, visit); err != nil {
				return fmt.Errorf("%s: %w", addr, err)
			}
			read.add(&before.own)
			walked = true
		}
		switch missing := assigned.outside(&read); {
		case missing == 0 && read != slots{}:
			return nil
		case missing == 0:
			return errors.Join(errors.New("no server has a slot"), silent)
		case !walked:
			return errors.Join(fmt.Errorf("%d slots are changing hands or have no live primary, so their keys were not read", missing), silent)
		}
	}
}

func (p *primary) ownership(ctx context.Context) (*ownership, error) {
	nodes, err := p.do(ctx, p.server.B().ClusterNodes().Build())[0].ToString()
	if err != nil {
		return nil, err
	}
	return parseOwnership(nodes)
}

// allSlots walks a server of a cluster, and checks that it kept the slots it began with.
func (p *primary) allSlots(ctx context.Context, before *ownership, visit visitor) error {
	p.own = &before.own
	if err := p.all(ctx, visit); err != nil {
		return err
	}
	after, err := p.ownership(ctx)
	if err == nil && (before.own.outside(&after.own) > 0 || before.epoch != after.epoch) {
		return errSlotsMoved
	}
	return err
}

// askInfo returns the server's INFO by field.
func (p *primary) askInfo(ctx context.Context) (map[string]string, error) {
	text, err := p.do(ctx, p.server.B().Info().Build())[0].ToString()
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[name] = value
	}
	return fields, err
}

// info is askInfo, and notes what that says of the keys.
func (p *primary) info(ctx context.Context) (map[string]string, error) {
	fields, err := p.askInfo(ctx)
	p.timesFields, p.hasEvicted = timedFields.MatchString(fields[p.database]), cmp.Or(fields["evicted_keys"], "0") != "0"
	return fields, err
}

// timedFields matches the INFO of a database in which some field of a hash has a TTL, in Redis and in Valkey.
var timedFields = regexp.MustCompile(`(subexpiry|keys_with_volatile_items)=[1-9]`)

// all walks the server. A cursor means nothing to one that has restarted.
func (p *primary) all(ctx context.Context, visit visitor) error {
	asked := p.now()
	before, err := p.info(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(p.vet(before), p.vetClock(before, asked)); err != nil {
		return err
	}
	// A migration walks twice, and a server that has restarted in between may have come back empty.
	p.runID, p.role = before["run_id"], before["role"]
	if slices.ContainsFunc(p.visited, func(earlier *primary) bool { return earlier.addr == p.addr && earlier.runID != p.runID }) {
		return errReplaced
	}
	p.visited = append(p.visited, p)
	if err := visit(ctx, p); err != nil {
		return err
	}
	after, err := p.info(ctx)
	switch {
	case err != nil:
		return err
	case p.wasReplaced(after):
		return errReplaced
	case after["evicted_keys"] != before["evicted_keys"]:
		p.Warn("the source is full, and evicted keys while it was read; raise its maxmemory to keep them all")
	}
	return nil
}

func (p *primary) wasReplaced(info map[string]string) bool {
	return info["run_id"] != p.runID || info["role"] != p.role
}

// vouch fails unless the server is still the primary that was walked. Only then do its misses mean anything.
func (p *primary) vouch(ctx context.Context) error {
	info, err := p.askInfo(ctx)
	if err == nil && p.wasReplaced(info) {
		return errReplaced
	}
	return err
}

// vet judges by a server's INFO whether it has the keys that are meant.
func (w *walk) vet(info map[string]string) error {
	switch {
	case info["server_name"] == "waypoint":
		return errors.New("this is Waypoint; pipe its export into the import")
	case info["cluster_enabled"] == "1" && !w.inCluster: // the library takes a refusal to list them for a lone server
		return errors.New("it is part of a cluster, and does not list the other servers; its user needs CLUSTER SLOTS and CLUSTER SHARDS")
	case info["role"] == "slave": // it reports a link that is up for a minute after it last heard anything
		return errors.New("this is a replica, which may lack recent writes and deletes; give the address of its primary")
	}
	for _, name := range slices.Sorted(maps.Keys(info)) {
		if number, ok := strings.CutPrefix(name, "db"); ok && name != w.database && strings.HasPrefix(info[name], "keys=") {
			w.Warn(fmt.Sprintf("database %q of the source has keys too, which are not read; to read them, end the URL with its number", number))
		}
	}
	return nil
}

// vetClock compares this machine's clock with the one in an INFO that has just been answered.
func (w *walk) vetClock(info map[string]string, asked time.Time) error {
	micros, err := strconv.ParseInt(info["server_time_usec"], 10, 64)
	if !w.doubtsClock || err != nil {
		return nil //nolint:nilerr // Redis before 6.2 does not tell its time
	}
	theirs := time.UnixMicro(micros)
	if off := max(asked.Sub(theirs), theirs.Sub(w.now())); off > maxClockError {
		return fmt.Errorf("its clock and this machine's differ by %v, which could move every deadline; set them right, or use import --from", off.Round(time.Millisecond))
	}
	return nil
}
