package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/keyspace"
)

// LeftOutError ends a transfer that is whole but for keys that Waypoint cannot hold.
type LeftOutError struct {
	Keys  int
	First string
}

func (e *LeftOutError) Error() string {
	return fmt.Sprintf("%d keys were left out, such as %.100q, because they are not strings or are over the limits; all the others are done", e.Keys, e.First)
}

// FromRedis reads the keys that match a glob from a running Redis or Valkey, or from
// every primary of its cluster. It changes nothing there. A password in the URL comes first.
func FromRedis(ctx context.Context, address, password, match string, sink Sink) error {
	if _, err := url.Parse(address); err != nil || !strings.Contains(address, "://") {
		// The parser's own error would show the password.
		return errors.New("the source is not a URL such as redis://host:6379/0")
	}
	opts, err := valkey.ParseURL(address)
	if err != nil {
		return err
	}
	opts.Password, opts.DisableCache = cmp.Or(opts.Password, password), true
	servers, err := valkey.NewClient(opts)
	if err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	defer servers.Close()
	w := &walk{match: match, sink: sink}
	for addr, server := range servers.Nodes() {
		w.server = server
		if err := w.all(ctx, servers.Mode() == valkey.ClientModeCluster); err != nil {
			return fmt.Errorf("from %s: %w", addr, err)
		}
	}
	if w.leftOut.Keys > 0 {
		return &w.leftOut
	}
	return nil
}

// walk goes through the keys of one server after another.
type walk struct {
	server  valkey.Client
	match   string
	sink    Sink
	leftOut LeftOutError
}

func (w *walk) do(ctx context.Context, commands ...valkey.Completed) []valkey.ValkeyResult {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return w.server.DoMulti(ctx, commands...)
}

func (w *walk) all(ctx context.Context, inCluster bool) error {
	info, err := w.do(ctx, w.server.B().Info().Build())[0].ToString()
	switch {
	case err != nil:
		return err
	case strings.Contains(info, "server_name:waypoint"):
		return errors.New("this is Waypoint; pipe its export into the import")
	case inCluster && !strings.Contains(info, "role:master"):
		return nil
	}
	for cursor := uint64(0); ; {
		step, err := w.do(ctx, w.server.B().Scan().Cursor(cursor).Match(w.match).Count(pageRows).Build())[0].AsScanEntry()
		if err == nil {
			err = w.pages(ctx, step.Elements)
		}
		if cursor = step.Cursor; cursor == 0 || err != nil {
			return err
		}
	}
}

// pages asks for the values' sizes first, so that it never fetches much at once.
func (w *walk) pages(ctx context.Context, keys []string) error {
	var commands []valkey.Completed
	for _, key := range keys {
		commands = append(commands, w.server.B().Strlen().Key(key).Build())
	}
	var page []string
	var bytes int64
	for i, reply := range w.do(ctx, commands...) {
		size, err := reply.AsInt64()
		switch key := keys[i]; {
		case wrongType(err) || size > keyspace.MaxValueBytes || len(key) > keyspace.MaxKeyBytes || keyspace.Reserved([]byte(key)):
			w.leaveOut(key)
		case err != nil:
			return err
		default:
			page, bytes = append(page, key), bytes+size
		}
		if bytes >= pageBytes {
			if err := w.fetch(ctx, page); err != nil {
				return err
			}
			page, bytes = page[:0], 0
		}
	}
	return w.fetch(ctx, page)
}

// fetch reads each value in one transaction with its TTL, so that both are of one write.
func (w *walk) fetch(ctx context.Context, keys []string) error {
	const perKey = 4
	var commands []valkey.Completed
	for _, key := range keys {
		b := w.server.B()
		commands = append(commands, b.Multi().Build(), b.Get().Key(key).Build(), b.Pttl().Key(key).Build(), b.Exec().Build())
	}
	asked := time.Now() // so a deadline comes out early, if anything
	replies := w.do(ctx, commands...)
	page := make([]client.Row, 0, len(keys))
	for i, key := range keys {
		pair, err := replies[perKey*(i+1)-1].ToArray()
		if err != nil || len(pair) != 2 {
			return errors.Join(fmt.Errorf("%.100q could not be read", key), replies[perKey*i+1].Error(), err)
		}
		value, err := pair[0].AsBytes()
		ttl, ttlErr := pair[1].AsInt64()
		switch {
		case valkey.IsValkeyNil(err): // gone since the scan
		case wrongType(err) || len(value) > keyspace.MaxValueBytes:
			w.leaveOut(key)
		case err != nil || ttlErr != nil:
			return errors.Join(err, ttlErr)
		case ttl == -1:
			page = append(page, client.Row{Key: key, Value: value})
		default:
			page = append(page, client.Row{Key: key, Value: value, Expires: time.UnixMilli(asked.UnixMilli() + ttl)})
		}
	}
	return w.sink(page)
}

func (w *walk) leaveOut(key string) {
	w.leftOut.Keys++
	w.leftOut.First = cmp.Or(w.leftOut.First, key)
}

func wrongType(err error) bool {
	text, _ := refusal(err)
	return strings.HasPrefix(text, "WRONGTYPE")
}
