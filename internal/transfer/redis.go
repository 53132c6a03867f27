package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// FromRedis reads the keys that match a glob from a running Redis or Valkey, or from
// every primary of its cluster. It changes nothing there. A password in the URL comes first.
// Warn is told of signs that this is not the source that was meant.
//
// TTLs become deadlines by now. If that is nil, the rows are for a cluster that is not at
// hand. They then go by this machine's clock, which the source's must bear out.
func FromRedis(ctx context.Context, address, password, match string, now Clock, sink Sink, warn func(string)) error {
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
	w := &walk{database: fmt.Sprint("db", opts.SelectDB), match: match, now: now, sink: sink, warn: warn}
	if now == nil {
		w.now, w.doubtsClock = time.Now, true
	}
	if w.inCluster = servers.Mode() == valkey.ClientModeCluster; w.inCluster {
		err = w.cluster(ctx, servers.Nodes())
	} else {
		w.server = servers
		err = w.all(ctx)
	}
	if err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	if w.leftOut.Keys > 0 {
		return &w.leftOut
	}
	return nil
}

// walk goes through the keys of one server after another.
type walk struct {
	server valkey.Client
	// database is named as in INFO.
	database string
	match    string
	now      Clock
	// inCluster says that every primary is walked, and doubtsClock that now is this machine's own.
	inCluster, doubtsClock bool
	sink                   Sink
	warn                   func(string)
	leftOut                LeftOutError
}

// do runs commands without counting as a use of their keys, by which the source evicts.
// That is a setting of the connection, which may be new. Redis before 7.2 refuses it.
func (w *walk) do(ctx context.Context, commands ...valkey.Completed) []valkey.ValkeyResult {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return w.server.DoMulti(ctx, slices.Insert(commands, 0, w.server.B().ClientNoTouch().On().Build())...)[1:]
}

// cluster walks servers until every slot has been read from one that had all its keys
// throughout. A replica is asked again after the others, since it may have taken over.
func (w *walk) cluster(ctx context.Context, servers map[string]valkey.Client) error {
	var assigned, read slots
	for {
		var silent error
		walked := false
		for addr, server := range servers {
			w.server = server
			before, err := w.ownership(ctx)
			if err != nil {
				silent = errors.Join(silent, fmt.Errorf("%s: %w", addr, err))
				continue
			}
			assigned.add(&before.assigned)
			if before.own.outside(&read) == 0 {
				continue
			}
			if err := w.primary(ctx, before); err != nil {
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

func (w *walk) ownership(ctx context.Context) (*ownership, error) {
	nodes, err := w.do(ctx, w.server.B().ClusterNodes().Build())[0].ToString()
	if err != nil {
		return nil, err
	}
	return parseOwnership(nodes)
}

// primary walks a server of a cluster, and checks that it kept the slots it began with.
func (w *walk) primary(ctx context.Context, before *ownership) error {
	if err := w.all(ctx); err != nil {
		return err
	}
	after, err := w.ownership(ctx)
	if err == nil && (before.own.outside(&after.own) > 0 || before.epoch != after.epoch) {
		return errors.New("its slots changed hands while it was read, so keys may be missing; run this again")
	}
	return err
}

// info returns the server's INFO by field.
func (w *walk) info(ctx context.Context) (map[string]string, error) {
	text, err := w.do(ctx, w.server.B().Info().Build())[0].ToString()
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[name] = value
	}
	return fields, err
}

// all walks the server. A cursor means nothing to one that has restarted.
func (w *walk) all(ctx context.Context) error {
	asked := w.now()
	before, err := w.info(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(w.vet(before), w.vetClock(before, asked)); err != nil {
		return err
	}
	if err := w.scan(ctx); err != nil {
		return err
	}
	after, err := w.info(ctx)
	if err == nil && after["run_id"] != before["run_id"] {
		return errors.New("it was restarted or replaced while it was read, so keys may be missing; run this again")
	}
	return err
}

// vet judges by a server's INFO whether it has the keys that are meant.
func (w *walk) vet(info map[string]string) error {
	unlinked := info["master_link_status"] == "down"
	switch {
	case info["server_name"] == "waypoint":
		return errors.New("this is Waypoint; pipe its export into the import")
	case info["cluster_enabled"] == "1" && !w.inCluster: // the library takes a refusal to list them for a lone server
		return errors.New("it is part of a cluster, and does not list the other servers; its user needs CLUSTER SLOTS and CLUSTER SHARDS")
	case unlinked && info[w.database] == "":
		return errors.New("this replica is empty and out of touch with its primary; read the primary, or wait until it has synced")
	case unlinked:
		w.warn("the source is a replica that is out of touch with its primary, so its keys may be old")
	}
	for _, name := range slices.Sorted(maps.Keys(info)) {
		if number, ok := strings.CutPrefix(name, "db"); ok && name != w.database && strings.HasPrefix(info[name], "keys=") {
			w.warn(fmt.Sprintf("database %q of the source has keys too, which are not read; to read them, end the URL with its number", number))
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

func (w *walk) scan(ctx context.Context) error {
	for cursor := uint64(0); ; {
		step, err := w.do(ctx, w.server.B().Scan().Cursor(cursor).Match(w.match).Count(pageRows).Build())[0].AsScanEntry()
		if err == nil {
			err = w.pages(ctx, step.Elements)
		}
		cursor = step.Cursor
		if cursor == 0 || err != nil {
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
		case wrongType(err) || size > keyspace.MaxValueBytes || !fits(&client.Row{Key: key}):
			w.leftOut.add(key)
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
	asked := w.now() // so a deadline comes out early, if anything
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
		case wrongType(err) || len(value) > keyspace.MaxValueBytes || ttl > keyspace.MaxDeadlineUnixMilli-asked.UnixMilli():
			w.leftOut.add(key)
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

func wrongType(err error) bool {
	text, _ := refusal(err)
	return strings.HasPrefix(text, "WRONGTYPE")
}
