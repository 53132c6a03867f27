package driver

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/shared/overload"
)

const (
	// attemptTimeout is how long a stock client waits for a silent server before
	// the call is made again.
	attemptTimeout = 500 * time.Millisecond
	// poolSize bounds the connections to one server when requests are not pipelined.
	poolSize = 64
	// Pipelined is the size of pool that asks for one shared connection instead.
	Pipelined = 0
)

// stockOptions sets up valkey-go, the stock client. Retries are left to the
// benchmark, which counts them.
func (a Access) stockOptions(pool int, timeout time.Duration, addrs ...string) valkey.ClientOption {
	pipelined, buffer := pool == Pipelined, 8<<10
	if pipelined {
		buffer = valkey.DefaultReadBuffer
	}
	return valkey.ClientOption{
		InitAddress: addrs, Dialer: net.Dialer{Timeout: timeout, KeepAlive: timeout / 2}, ConnWriteTimeout: timeout,
		TLSConfig: a.TLS, Password: a.Password,
		DisableCache: true, DisableRetry: true, ClientSetInfo: valkey.DisableClientSetInfo,
		AlwaysPipelining: pipelined, DisableAutoPipelining: !pipelined, PipelineMultiplex: -1,
		BlockingPoolSize: pool, ReadBufferEachConn: buffer, WriteBufferEachConn: buffer,
	}
}

// DialOne connects the stock client to one server, whatever its cluster.
func (a Access) DialOne(addr string, pool int, timeout time.Duration) (valkey.Client, error) {
	options := a.stockOptions(pool, timeout, addr)
	options.ForceSingleClient = true
	client, err := valkey.NewClient(options)
	if err != nil {
		return nil, fmt.Errorf("connecting to %s: %w", addr, err)
	}
	return client, nil
}

// classify marks the error replies of either store as refusals or final.
func classify(err error) error {
	var reply *valkey.ValkeyError
	if !errors.As(err, &reply) {
		return err
	}
	if strings.HasPrefix(reply.Error(), "BUSY "+overload.Mark) {
		return fmt.Errorf("%w: %w", ErrFinal, ErrTurnedAway)
	}
	switch prefix, _, _ := strings.Cut(reply.Error(), " "); prefix {
	case "TRYAGAIN", "TIMEOUT", "BUSY", "CLUSTERDOWN", "MASTERDOWN", "LOADING", "MOVED", "READONLY", "UNBLOCKED":
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return fmt.Errorf("%w: %w", ErrFinal, err)
}

// valueOf returns a reply's bytes, or nil for a miss.
func valueOf(m valkey.ValkeyMessage, err error) ([]byte, error) {
	if valkey.IsValkeyNil(err) || err == nil && m.IsNil() {
		return nil, nil
	}
	if err != nil {
		return nil, classify(err)
	}
	value, err := m.AsBytes()
	if value == nil {
		value = []byte{}
	}
	return value, err
}
