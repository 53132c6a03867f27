package transfer

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/valkey-io/valkey-go"
)

const followEvery = time.Second

// follow learns from the node in use which others to turn to, since a transfer may outlast all that it began with.
// That node must have answered its last call, or two that refuse could name each other for ever.
func (r *region) follow(ctx context.Context) error {
	if r.alone || time.Since(r.followed) < followEvery {
		return nil
	}
	r.followed = time.Now()
	ranges, err := r.conn.Do(ctx, r.conn.B().ClusterSlots().Build()).ToArray()
	if _, refused := refusal(err); refused {
		return nil
	}
	if err != nil || len(ranges) == 0 {
		return err
	}
	addrs := []string{r.addr()}
	add := func(addr string) {
		if !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	for i := range ranges {
		const firstHolder = 2
		fields, err := ranges[i].ToArray()
		if err != nil || len(fields) <= firstHolder {
			return errors.Join(errSlots, err)
		}
		for j := firstHolder; j < len(fields); j++ {
			addr, err := holderAddr(&fields[j], addrs[0])
			if err != nil {
				return err
			}
			add(addr)
		}
	}
	for _, addr := range r.opts.Addrs {
		add(addr) // its map may be old
	}
	r.opts.Addrs, r.turn = addrs, 0
	return nil
}

var errSlots = errors.New("the reply to CLUSTER SLOTS is malformed")

// holderAddr reads a node in the reply to CLUSTER SLOTS from the address asked.
func holderAddr(holder *valkey.ValkeyMessage, asked string) (string, error) {
	fields, err := holder.ToArray()
	if err != nil || len(fields) < 2 {
		return "", errors.Join(errSlots, err)
	}
	host, hostErr := fields[0].ToString()
	port, portErr := fields[1].AsInt64()
	ownHost, _, _ := net.SplitHostPort(asked)
	return net.JoinHostPort(cmp.Or(host, ownHost), strconv.FormatInt(port, 10)), errors.Join(hostErr, portErr)
}
