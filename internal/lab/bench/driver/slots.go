package driver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// slotMap gives the address of each slot's primary.
type slotMap [keyspace.Slots]string

func (m *slotMap) primary(key string) string { return m[keyspace.Slot([]byte(key))] }

func fetchSlots(ctx context.Context, client valkey.Client) (*slotMap, error) {
	reply, err := client.Do(ctx, client.B().ClusterSlots().Build()).ToArray()
	if err != nil {
		return nil, fmt.Errorf("CLUSTER SLOTS: %w", err)
	}
	malformed := errors.New("CLUSTER SLOTS: malformed reply")
	m := new(slotMap)
	for _, r := range reply {
		fields, _ := r.ToArray()
		if len(fields) < 3 {
			return nil, malformed
		}
		first, _ := fields[0].AsInt64()
		last, _ := fields[1].AsInt64()
		primary, _ := fields[2].ToArray()
		if len(primary) < 2 || first < 0 || last >= keyspace.Slots {
			return nil, malformed
		}
		host, _ := primary[0].ToString()
		port, _ := primary[1].AsInt64()
		addr := net.JoinHostPort(host, strconv.FormatInt(port, 10))
		for slot := first; slot <= last; slot++ {
			m[slot] = addr
		}
	}
	return m, nil
}
