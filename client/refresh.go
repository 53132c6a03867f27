package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func (c *Client) keepFresh() {
	for ctxtime.Sleep(c.life, refreshPause) {
		select {
		case <-c.stale:
		case <-time.After(refreshEvery/2 + rand.N(refreshEvery)):
		case <-c.life.Done():
			return
		}
		// On failure the old map stands; calls report an outage themselves.
		_ = c.refresh(c.life)
	}
}

// refresh learns the cluster's time, and the region's mark and map.
func (c *Client) refresh(ctx context.Context) error {
	if err := c.readTime(ctx); err != nil {
		return err
	}
	c.readMark(ctx)
	r, err := c.ask(ctx, "CLUSTER", "SLOTS")
	if _, refused := errors.AsType[*ServerError](err); refused {
		return nil // a server with no map yet still takes any key
	} else if err != nil {
		return err
	}
	ranges, err := parseSlots(r.rest, r.from.addr, c.opts.Zone)
	if err != nil || len(ranges) == 0 || c.routes.Load().isAbroad(r.from) {
		return err
	}
	homeUpTo := c.homeUpTo
	if at := slices.Index(c.opts.Addrs, r.from.addr); at >= 0 {
		homeUpTo = min(homeUpTo, at)
	}
	if homeUpTo != c.homeUpTo || !reflect.DeepEqual(ranges, c.ranges) {
		c.ranges, c.homeUpTo = ranges, homeUpTo
		c.setRoutes(ranges)
	}
	return nil
}

func (c *Client) askTime(ctx context.Context) (stamp.Time, error) {
	r, err := c.ask(ctx, "TIME")
	if err != nil {
		return 0, err
	}
	seconds, ok := resp.ParseInt(r.head)
	if !ok || len(r.rest) != 1 {
		return 0, fmt.Errorf("waypoint: %s sent a malformed reply to TIME", r.from.addr)
	}
	micros, _ := resp.ParseInt(r.rest[0].Text)
	return stamp.Time(seconds)*stamp.Second + stamp.Time(micros), nil
}

// readTime sets the clock by a server's, and asks again if the answer was slow.
func (c *Client) readTime(ctx context.Context) error {
	lead := c.clock.leadAt(time.Now())
	for range timeTries {
		sent := c.clock.now()
		now, err := c.askTime(ctx)
		if err != nil {
			return err
		}
		c.clock.follow(now, sent)
		if c.clock.now()-sent <= maxDoubt {
			break
		}
	}
	c.clock.wallLead.Store(lead)
	return nil
}

// newID returns an ID for a write that is about to be sent, once its turn has come.
func (c *Client) newID(ctx context.Context, ttl time.Duration) writeID {
	c.giveWay(ctx)
	now := time.Now()
	if c.clock.jumped(now) {
		asking, cancel := context.WithTimeout(ctx, c.opts.Timeout/2) // the rest is the write's
		_ = c.readTime(asking)                                       // it reports an outage itself
		cancel()
		now = time.Now()
	}
	id := newWriteID(&c.clock, now, ttl)
	id.allow(ctx, id.time, c.opts.Timeout)
	return id
}

// ask sends a command that any server can answer, trying each at most once.
func (c *Client) ask(ctx context.Context, words ...string) (r reply, err error) {
	b := c.newBatch()
	defer b.release()
	b.failFast = true
	cmd := b.add(mainLane, b.routes.any, 0)
	cmd.text = resp.AppendCommand(cmd.text, words...)
	if err = b.run(ctx); err == nil {
		r.copyFrom(&cmd.reply)
	}
	return r, err
}

// parseSlots reads the reply to CLUSTER SLOTS from the server at addr.
func parseSlots(entries []resp.Value, addr, zone string) ([]slotRange, error) {
	malformed := fmt.Errorf("waypoint: %s sent a malformed reply to CLUSTER SLOTS", addr)
	ownHost, _, _ := net.SplitHostPort(addr)
	var ranges []slotRange
	for _, entry := range entries {
		if len(entry.Elems) < 2 {
			return nil, malformed
		}
		first, last := entry.Elems[0].Int, entry.Elems[1].Int
		if first < 0 || first > last || last >= keyspace.Slots {
			return nil, malformed
		}
		r := slotRange{first: int(first), last: int(last)}
		for _, replica := range entry.Elems[2:] {
			if len(replica.Elems) < 2 {
				return nil, malformed
			}
			host := cmp.Or(string(replica.Elems[0].Text), ownHost)
			addr := net.JoinHostPort(host, strconv.FormatInt(replica.Elems[1].Int, 10))
			r.replicas = append(r.replicas, addr)
			if zone != "" && zoneOf(replica) == zone {
				r.inZone = append(r.inZone, addr)
			}
		}
		slices.Sort(r.replicas) // each server lists them in an order of its own
		slices.Sort(r.inZone)
		ranges = append(ranges, r)
	}
	return ranges, nil
}

// zoneOf returns the zone among the metadata of a replica in CLUSTER SLOTS.
func zoneOf(replica resp.Value) string {
	if len(replica.Elems) > 3 {
		for pair := range slices.Chunk(replica.Elems[3].Elems, 2) {
			if len(pair) == 2 && string(pair[0].Text) == "availability-zone" {
				return string(pair[1].Text)
			}
		}
	}
	return ""
}
