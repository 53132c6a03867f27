package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/valkey-io/valkey-go"
	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

const (
	// scanners read ranges of shards side by side, since each step of a scan waits for a
	// round between replicas.
	scanners = 6
	// dumpKeys is how many keys one WP.EXPORT asks for, unless their values are too large.
	dumpKeys = 1024
	// A node that is silent for nodeTimeout is left for the next, until patience runs out.
	nodeTimeout, patience = 5 * time.Second, time.Minute
	retryPause            = 100 * time.Millisecond
	// oneConnection is the PipelineMultiplex for that.
	oneConnection = -1
)

// FromWaypoint reads the keys that match a glob, and those of their groups, from a region
// of the cluster m. Every read reflects opts.Start, and each key that exists from then on comes at
// least once. It outlasts the failure of a node, and calls sink from one goroutine at a time.
func FromWaypoint(ctx context.Context, opts Region, m *topology.Map, match string, sink Sink) error {
	return withGroups(func(match string, sink Sink) error { return scanRegion(ctx, opts, m, match, sink) }, match, sink)
}

func scanRegion(ctx context.Context, opts Region, m *topology.Map, match string, sink Sink) error {
	var mu sync.Mutex
	inTurn := func(page []Row) error {
		page = slices.DeleteFunc(page, func(row Row) bool { return m.Scopes.InEachRegion([]byte(row.Key)) })
		mu.Lock()
		defer mu.Unlock()
		return sink(page)
	}
	group, ctx := errgroup.WithContext(ctx)
	count := min(scanners, m.Shards)
	for i := range count {
		group.Go(func() error {
			nodes := newScanner(opts, i)
			defer nodes.hangUp()
			first, last := keyspace.Shard(i*m.Shards/count), keyspace.Shard((i+1)*m.Shards/count-1)
			for _, set := range m.Scopes.InUse() {
				if !set.Has(opts.Number) {
					continue
				}
				if err := nodes.scan(ctx, shardRange{m.ShardIn(set, first), m.ShardIn(set, last), m}, match, inTurn); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Region says how to reach a region, and which one it is.
type Region struct {
	client.Options
	Cluster uint32
	Number  stamp.Region
	// Start is a token that its reads must reflect, as ExportStart gives it for an export.
	Start token.Token
	// Uneven are the nodes that may have values which their peers lack. An export reads each
	// of them, and fails if one does.
	Uneven []topology.Node
	// PassOver, unless nil, is told of such a node's failure instead, and the export goes on without it.
	PassOver func(error)
	// snapshot, which Freeze sets, has the reads show Start and nothing later.
	snapshot *snapshot
}

var (
	errStranger  = errors.New("the node at that address is of another cluster")
	errElsewhere = errors.New("the node at that address is of another region")
)

// owns checks a connection. A dead node's address may have gone to any other, which has other keys.
func (r *Region) owns(ctx context.Context, conn valkey.Client) error {
	text, err := conn.Do(ctx, conn.B().ClusterMyid().Build()).ToString()
	if err != nil {
		return err
	}
	var cluster uint32
	var id topology.NodeID
	if _, err := fmt.Sscanf(text, "%8x%32x", &cluster, &id); err != nil || cluster != r.Cluster {
		return errStranger
	}
	if id.Region() != r.Number {
		return errElsewhere
	}
	return nil
}

// region asks one node of a region for as long as that answers.
type region struct {
	opts Region
	turn int
	conn valkey.Client // nil between nodes
	// alone says that only this node's own replicas will do, so that it is soon given up if it fails.
	alone    bool
	followed time.Time
	// wrote covers the writes that it has made by writeAll.
	wrote token.Token
}

// do runs a read at one node after another, until one answers it or refuses it for good.
func (r *region) do(ctx context.Context, words ...string) (valkey.ValkeyMessage, error) {
	wait := patience
	if r.alone {
		wait = nodeTimeout
	}
	return r.doWithin(ctx, wait, words...)
}

func (r *region) doWithin(ctx context.Context, wait time.Duration, words ...string) (valkey.ValkeyMessage, error) {
	for giveUp, thaws := time.Now().Add(wait), 0; ; r.moveOn() {
		reply, err := r.ask(ctx, words)
		if err == nil {
			return reply, nil
		}
		if thawed(err) {
			// Each node prefers one replica, so a turn of them all has asked every replica.
			if thaws++; thaws > len(r.opts.Addrs) {
				if err := r.opts.snapshot.lose(errThawed); err != nil {
					return reply, err
				}
			}
			giveUp = time.Now().Add(wait)
		}
		if final(err) || time.Now().After(giveUp) || !ctxtime.Sleep(ctx, retryPause) {
			return reply, fmt.Errorf("%s at %s: %w", words[0], r.addr(), err)
		}
	}
}

func (r *region) ask(ctx context.Context, words []string) (valkey.ValkeyMessage, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := r.connect(ctx); err != nil {
		return valkey.ValkeyMessage{}, err
	}
	if r.opts.Start.Cluster == 0 {
		return r.conn.Do(ctx, r.build(words)).ToMessage()
	}
	// The library redials by itself, so each read takes its session along.
	session := []string{"WP.SESSION", r.opts.Start.String()}
	if r.alone {
		session = append(session, "OWN")
	}
	if r.opts.snapshot.holds() {
		session = append(session, "EXACT")
	}
	replies := r.conn.DoMulti(ctx, r.build(session), r.build(words))
	if err := replies[0].Error(); err != nil {
		return valkey.ValkeyMessage{}, err
	}
	return replies[1].ToMessage()
}

func (r *region) build(words []string) valkey.Completed {
	return r.conn.B().Arbitrary(words[0]).Args(words[1:]...).Build()
}

func (r *region) connect(ctx context.Context) error {
	if r.conn != nil {
		return r.follow(ctx)
	}
	conn, err := valkey.NewClient(valkey.ClientOption{
		InitAddress: []string{r.addr()}, TLSConfig: r.opts.TLS, Password: r.opts.Password, PipelineMultiplex: oneConnection,
		ForceSingleClient: true, DisableCache: true, DisableRetry: true, ConnWriteTimeout: nodeTimeout,
	})
	if err != nil {
		return err
	}
	if err := r.opts.owns(ctx, conn); err != nil {
		conn.Close()
		return err
	}
	r.conn = conn
	return nil
}

func (r *region) addr() string { return r.opts.Addrs[r.turn%len(r.opts.Addrs)] }

func (r *region) moveOn() {
	r.hangUp()
	r.turn++
}

func (r *region) hangUp() {
	if r.conn != nil {
		r.conn.Close()
		r.conn = nil
	}
}
