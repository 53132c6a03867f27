package driver

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/valkey-io/valkey-go"
)

// Usage is what a server process has used since it started.
type Usage struct {
	PID        int
	CPUSeconds float64
	RSSBytes   int64
}

// Info asks one server, Waypoint or Valkey, about itself.
type Info struct {
	Access
	Addr   string
	client valkey.Client
}

// Usage reads the server's INFO.
func (i *Info) Usage(ctx context.Context) (Usage, error) {
	if i.client == nil {
		client, err := i.DialOne(i.Addr, Pipelined, attemptTimeout)
		if err != nil {
			return Usage{}, err
		}
		i.client = client
	}
	text, err := i.client.Do(ctx, i.client.B().Info().Build()).ToString()
	if err != nil {
		return Usage{}, err
	}
	fields := map[string]float64{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		if n, err := strconv.ParseFloat(value, 64); err == nil {
			fields[name] = n
		}
	}
	if _, ok := fields["used_cpu_user"]; !ok {
		return Usage{}, errors.New("INFO gives no used_cpu_user")
	}
	return Usage{int(fields["process_id"]), fields["used_cpu_user"] + fields["used_cpu_sys"], int64(fields["used_memory_rss"])}, nil
}

// Close closes the connection, if there is one.
func (i *Info) Close() {
	if i.client != nil {
		i.client.Close()
	}
}
