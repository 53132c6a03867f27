package driver

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

const (
	// slotRefresh is how soon the client learns of a failover.
	slotRefresh = 200 * time.Millisecond
	// flushDelay gathers reads into fewer packets, as the client's manual advises.
	flushDelay = 20 * time.Microsecond
	// ringScale allows 2^14 calls in flight on a connection, so that a backlog
	// waits in the server and not for a place in the client.
	ringScale = 14
)

// Valkey drives Valkey Cluster: it reads from primaries and follows writes with
// WAIT 1. Where the cluster file puts a primary in another region, a call first
// sleeps for the round trip.
type Valkey struct {
	cluster   *clusterfile.File
	pipelined bool
	client    valkey.Client
	regionOf  map[string]string // by address
	slots     atomic.Pointer[slotMap]
	primaries map[string]*primary // every node, since any may be promoted

	ctx  context.Context
	stop context.CancelFunc
	wg   sync.WaitGroup
}

// DialValkey connects to the cluster.
func DialValkey(cluster *clusterfile.File, access Access, pipelined bool) (*Valkey, error) {
	v := &Valkey{cluster: cluster, pipelined: pipelined, regionOf: map[string]string{}, primaries: map[string]*primary{}}
	var addrs []string
	for _, n := range cluster.Nodes {
		addrs, v.regionOf[n.Addr] = append(addrs, n.Addr), n.Region
	}
	options := access.stockOptions(poolSize, attemptTimeout, addrs...)
	if pipelined {
		options = access.stockOptions(Pipelined, attemptTimeout, addrs...)
		options.MaxFlushDelay, options.RingScaleEachConn = flushDelay, ringScale
	}
	options.ClusterOption.ShardsRefreshInterval = slotRefresh
	var err error
	if v.client, err = valkey.NewClient(options); err != nil {
		return nil, fmt.Errorf("connecting to Valkey: %w", err)
	}
	v.ctx, v.stop = context.WithCancel(context.Background())
	if err := v.refresh(); err != nil {
		v.Close()
		return nil, err
	}
	for _, addr := range addrs {
		v.primaries[addr] = v.newPrimary(addr)
	}
	v.wg.Go(func() {
		for tick := time.Tick(slotRefresh); ; {
			select {
			case <-v.ctx.Done():
				return
			case <-tick:
				_ = v.refresh() // the next goes to another node
			}
		}
	})
	return v, nil
}

func (v *Valkey) refresh() error {
	ctx, cancel := context.WithTimeout(v.ctx, attemptTimeout)
	defer cancel()
	slots, err := fetchSlots(ctx, v.client)
	if err == nil {
		v.slots.Store(slots)
	}
	return err
}

// Names implements Driver.
func (v *Valkey) Names() (store, client string) {
	if v.pipelined {
		return "valkey", "pipelined"
	}
	return "valkey", "unpipelined"
}

// Snapshots implements Driver. MGET cannot span slots.
func (*Valkey) Snapshots() bool { return false }

// Connect implements Driver.
func (v *Valkey) Connect(near []clusterfile.Node) ([]Cache, error) {
	return []Cache{valkeyCache{v, near[0].Region}}, nil
}

// Counts implements Driver.
func (*Valkey) Counts() report.Client { return report.Client{} }

// Close implements Driver.
func (v *Valkey) Close() {
	v.stop()
	v.client.Close()
	v.wg.Wait()
}

type valkeyCache struct {
	*Valkey
	region string
}

func (c valkeyCache) Name() string { return c.region }

// travel sleeps for the round trip to the farthest of the keys' primaries.
func (c valkeyCache) travel(keys ...string) {
	if len(c.cluster.RTTms) == 0 {
		return
	}
	var farthest time.Duration
	for _, key := range keys {
		farthest = max(farthest, c.cluster.RTT(c.region, c.regionOf[c.slots.Load().primary(key)]))
	}
	time.Sleep(farthest)
}

func (c valkeyCache) Get(ctx context.Context, _ *Session, keys []string, _ bool) ([][]byte, error) {
	c.travel(keys...)
	gets := make(valkey.Commands, len(keys))
	for i, key := range keys {
		gets[i] = c.client.B().Get().Key(key).Build()
	}
	var replies []valkey.ValkeyResult
	if c.pipelined {
		replies = c.client.DoMulti(ctx, gets...)
	} else {
		for _, get := range gets {
			replies = append(replies, c.client.Do(ctx, get))
		}
	}
	values := make([][]byte, len(keys))
	for i, reply := range replies {
		var err error
		if values[i], err = valueOf(reply.ToMessage()); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func (c valkeyCache) Put(ctx context.Context, _ *Session, key string, value []byte, ttl time.Duration) error {
	c.travel(key)
	addr := c.slots.Load().primary(key)
	p := c.primaries[addr]
	if p == nil {
		return fmt.Errorf("%w: the primary of %s, %q, is not in the cluster file", ErrRefused, key, addr)
	}
	return p.put(ctx, &write{key: key, value: bytes.Clone(value), ttl: ttl})
}
