package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/valkey-io/valkey-go"
)

// Source is a running Redis or Valkey, or one of its cluster's servers. A transfer changes nothing there.
type Source struct {
	// URL may have a password, which comes before Password.
	URL, Password string
	// Match is a glob of the keys that are wanted.
	Match string
	// Warn is told of signs that not all is read that was meant.
	Warn func(string)
}

// FromRedis reads a source's keys for a cluster that is not at hand. Their deadlines go by
// this machine's clock, which the source's must bear out.
func FromRedis(ctx context.Context, source Source, sink Sink) error {
	w := &walk{Source: source, now: time.Now, doubtsClock: true}
	return w.run(ctx, func(ctx context.Context) error {
		return w.scan(ctx, func(keys []Row) error {
			return w.read(ctx, keys, func(rows []Row, _ time.Duration) error { return sink(rows) }, func(key string) error {
				row, err := w.readCollection(ctx, key)
				if row == nil || err != nil {
					return err
				}
				return sink([]Row{*row})
			})
		})
	})
}

// walk goes through the keys of one primary after another.
type walk struct {
	Source
	server valkey.Client
	// visit does the work on each.
	visit func(context.Context) error
	// database is named as in INFO.
	database string
	now      Clock
	// inCluster says that every primary is walked, and doubtsClock that now is this machine's own.
	inCluster, doubtsClock bool

	// mu guards leftOut, and is held during each exchange, so that the source has one set of replies in memory.
	mu      sync.Mutex
	leftOut LeftOutError
}

func (w *walk) run(ctx context.Context, visit func(context.Context) error) error {
	opts, err := w.options()
	if err != nil {
		return err
	}
	servers, err := valkey.NewClient(opts)
	if err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	defer servers.Close()
	w.visit, w.database = visit, fmt.Sprint("db", opts.SelectDB)
	if w.inCluster = servers.Mode() == valkey.ClientModeCluster; w.inCluster {
		err = w.cluster(ctx, servers.Nodes())
	} else {
		w.server = servers
		err = w.all(ctx)
	}
	if err != nil {
		return fmt.Errorf("copying the source: %w", err)
	}
	if w.leftOut.Keys > 0 {
		return &w.leftOut
	}
	return nil
}

func (w *walk) do(ctx context.Context, commands ...valkey.Completed) []valkey.ValkeyResult {
	replies, _, _ := w.timed(ctx, commands)
	return replies
}

// timed runs commands, at times from asked until slack later, which allows for rounding to milliseconds.
//
// They do not count as a use of their keys, by which the source evicts. That is a setting
// of the connection, which may be new. Redis before 7.2 refuses it.
func (w *walk) timed(ctx context.Context, commands []valkey.Completed) (replies []valkey.ValkeyResult, asked time.Time, slack time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	asked = w.now()
	replies = w.server.DoMulti(ctx, slices.Insert(commands, 0, w.server.B().ClientNoTouch().On().Build())...)[1:]
	return replies, asked, w.now().Sub(asked) + 3*time.Millisecond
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
	if err := w.visit(ctx); err != nil {
		return err
	}
	after, err := w.info(ctx)
	switch {
	case err != nil:
		return err
	case after["run_id"] != before["run_id"] || after["role"] != before["role"]:
		return errors.New("it was restarted or replaced while it was read, so keys may be missing; run this again")
	case after["evicted_keys"] != before["evicted_keys"]:
		w.Warn("the source is full, and evicted keys while it was read; raise its maxmemory to keep them all")
	}
	return nil
}

// vet judges by a server's INFO whether it has the keys that are meant.
func (w *walk) vet(info map[string]string) error {
	switch {
	case info["server_name"] == "waypoint":
		return errors.New("this is Waypoint; pipe its export into the import")
	case info["cluster_enabled"] == "1" && !w.inCluster: // the library takes a refusal to list them for a lone server
		return errors.New("it is part of a cluster, and does not list the other servers; its user needs CLUSTER SLOTS and CLUSTER SHARDS")
	case info["role"] == "slave": // it reports a link that is up for a minute after it last heard anything
		return errors.New("this is a replica, which may lack recent writes and deletes; give the address of its primary")
	}
	for _, name := range slices.Sorted(maps.Keys(info)) {
		if number, ok := strings.CutPrefix(name, "db"); ok && name != w.database && strings.HasPrefix(info[name], "keys=") {
			w.Warn(fmt.Sprintf("database %q of the source has keys too, which are not read; to read them, end the URL with its number", number))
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
