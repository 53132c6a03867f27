package driver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// Unpipelined drives Waypoint through the stock client, with one request in
// flight on each connection of a pool.
type Unpipelined struct {
	Access
	// Direct sends each command to the replica that CLUSTER SLOTS lists first.
	Direct  bool
	clients []valkey.Client
}

// Names implements Driver.
func (u *Unpipelined) Names() (store, client string) {
	return "waypoint", "unpipelined " + routingName(u.Direct)
}

// Snapshots implements Driver.
func (*Unpipelined) Snapshots() bool { return true }

// Connect implements Driver.
func (u *Unpipelined) Connect(near []clusterfile.Node) (caches []Cache, err error) {
	byAddr := map[string]valkey.Client{}
	for _, n := range near {
		c := stockCache{name: n.Name, byAddr: byAddr}
		if c.entry, err = u.DialOne(n.Addr, poolSize, attemptTimeout); err != nil {
			return nil, err
		}
		u.clients, byAddr[n.Addr] = append(u.clients, c.entry), c.entry
		if u.Direct {
			if c.slots, err = fetchSlots(context.Background(), c.entry); err != nil {
				return nil, err
			}
		}
		caches = append(caches, c)
	}
	return caches, nil
}

// Counts implements Driver.
func (*Unpipelined) Counts() report.Client { return report.Client{} }

// Close implements Driver.
func (u *Unpipelined) Close() {
	for _, c := range u.clients {
		c.Close()
	}
}

type stockCache struct {
	name   string
	entry  valkey.Client
	slots  *slotMap // nil sends everything to entry
	byAddr map[string]valkey.Client
}

func (c stockCache) Name() string { return c.name }

// do sends a command whose first argument is a key.
func (c stockCache) do(ctx context.Context, name string, args ...string) valkey.ValkeyResult {
	to := c.entry
	if c.slots != nil {
		if replica := c.byAddr[c.slots.primary(args[0])]; replica != nil {
			to = replica
		}
	}
	return to.Do(ctx, to.B().Arbitrary(name).Args(args...).Build())
}

func (c stockCache) Get(ctx context.Context, s *Session, keys []string, snapshot bool) ([][]byte, error) {
	name, perCommand := "WP.GET", 1
	if snapshot {
		name, perCommand = "WP.MGET", len(keys)
	}
	values := make([][]byte, 0, len(keys))
	for ; len(keys) > 0; keys = keys[perCommand:] {
		reply, err := c.do(ctx, name, append(keys[:perCommand:perCommand], s.Token)...).ToArray()
		if err != nil {
			return nil, classify(err)
		}
		if len(reply) != 1+perCommand {
			return nil, errors.Join(ErrFinal, fmt.Errorf("%s of %d keys got %d answers", name, perCommand, len(reply)-1))
		}
		if s.Token, err = reply[0].ToString(); err != nil {
			return nil, err
		}
		for _, m := range reply[1:] {
			value, err := valueOf(m, nil)
			if err != nil {
				return nil, err
			}
			values = append(values, value)
		}
	}
	return values, nil
}

func (c stockCache) Put(ctx context.Context, s *Session, key string, value []byte, ttl time.Duration) error {
	name, args := "WP.SET", []string{key, valkey.BinaryString(value), s.Token, "ID", NewWriteID()}
	if value == nil {
		name, args = "WP.DEL", append(args[:1], args[2:]...)
	} else if ttl > 0 {
		args = append(args, "PX", strconv.FormatInt(ttl.Milliseconds(), 10))
	}
	token, err := c.do(ctx, name, args...).ToString()
	if err == nil {
		s.Token = token
	}
	return classify(err)
}

// NewWriteID makes an ID for WP.SET or WP.DEL from this machine's clock.
func NewWriteID() string { return fmt.Sprintf("%d-%016x", time.Now().UnixMicro(), rand.Uint64()) }
