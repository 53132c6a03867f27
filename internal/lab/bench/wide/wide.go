// Package wide times single commands in closed loops, far from the booking
// workload's shape, to find the gaps that it would never show. Every key always
// holds the same bytes, so every answer is checked.
package wide

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

// Config holds the flags of "waypoint bench wide".
type Config struct {
	Keys     int            `default:"100000" help:"Number of keys with 100 B values. Larger values get fewer keys."`
	Duration time.Duration  `default:"1s" help:"How long to time each case."`
	Only     *regexp.Regexp `placeholder:"REGEXP" help:"Run only the cases whose names match."`
	Direct   bool           `help:"Have the Go client go straight to a replica of each key."`
	Valkey   bool           `help:"The first node is a Valkey primary with every slot and a replica. Only the cases named 'compared' run."`
}

// Result is the timing of one case.
type Result struct {
	Case          string         `json:"case"`
	CallsPerSec   float64        `json:"calls_per_s"`
	KeysPerSecond float64        `json:"keys_per_s"`
	Latency       report.Latency `json:"latency"`
	Errors        int            `json:"errors"`
	FirstError    string         `json:"first_error,omitempty"`
}

// Header names the columns of Result.String.
const Header = "case                                                 calls/s     keys/s   p50 ms   p99 ms   max ms  errors"

func (r Result) String() string {
	return fmt.Sprintf("%-50s %9.0f %10.0f %8.2f %8.2f %8.2f %7d %s",
		r.Case, r.CallsPerSec, r.KeysPerSecond, r.Latency.P50, r.Latency.P99, r.Latency.Max, r.Errors, r.FirstError)
}

// errWrong ends the whole run, while other errors are only counted.
var errWrong = errors.New("wrong answer")

// Run times every case through the server at addr, and hands each result to emit.
func Run(ctx context.Context, cfg Config, addr string, access driver.Access, emit func(Result)) error {
	if cfg.Keys < 1 || cfg.Duration <= 0 {
		return errors.New("--keys and --duration must be positive")
	}
	var goClient *client.Client
	var err error
	to := server{access, addr}
	if !cfg.Valkey {
		opts := client.Options{Addrs: []string{addr}, TLS: access.TLS, Password: access.Password}
		if cfg.Direct {
			opts.Routing = client.Direct
		}
		goClient, err = client.Dial(ctx, opts)
		if err != nil {
			return err
		}
		defer goClient.Close()
	}
	sets, unloaded := map[int]*dataset{}, map[int]error{} // by size of value
	for _, c := range cases() {
		if cfg.Only != nil && !cfg.Only.MatchString(c.name()) || cfg.Valkey && !c.suitsValkey() {
			continue
		}
		if sets[c.bytes] == nil && unloaded[c.bytes] == nil {
			if sets[c.bytes], err = load(ctx, goClient, to, cfg.Keys, c.bytes); err != nil {
				unloaded[c.bytes] = fmt.Errorf("loading %d B values: %w", c.bytes, err)
			}
		}
		if unloaded[c.bytes] != nil {
			continue
		}
		result, err := c.time(ctx, goClient, to, sets[c.bytes], cfg.Duration)
		if err != nil {
			return fmt.Errorf("%s: %w", c.name(), err)
		}
		emit(result)
	}
	return errors.Join(slices.Collect(maps.Values(unloaded))...)
}

type server struct {
	driver.Access
	addr string
}

// dataset is loaded keys with values of one size.
type dataset struct {
	prefix      string
	keys, bytes int
	noise       []byte // each value is a window on it
	token       string // covers the loading
}

const (
	windows      = 1 << 16
	datasetBytes = 64 << 20 // the most that values other than 100 B take
)

func (d *dataset) key(n int) string   { return d.prefix + strconv.Itoa(n) }
func (d *dataset) value(n int) []byte { return d.noise[n%windows:][:d.bytes] }

func (d *dataset) check(numbers []int, values [][]byte) error {
	if len(values) != len(numbers) {
		return fmt.Errorf("%w: %d values for %d keys", errWrong, len(values), len(numbers))
	}
	for i, n := range numbers {
		if !bytes.Equal(values[i], d.value(n)) {
			return fmt.Errorf("%w: %s gave %d bytes that are not its value", errWrong, d.key(n), len(values[i]))
		}
	}
	return nil
}

func load(ctx context.Context, goClient *client.Client, to server, keys, size int) (*dataset, error) {
	if size != usualBytes {
		keys = min(keys, datasetBytes/max(size, 1000))
	}
	d := &dataset{prefix: fmt.Sprintf("wide:%08x:", rand.Uint32()), keys: keys, bytes: size, noise: make([]byte, windows+size)}
	for i := range d.noise {
		d.noise[i] = byte(rand.Uint32())
	}
	writers := testCase{command: "write", keys: 1, callers: min(256, 4*callersFor(size))}
	stock, err := writers.dialStock(to)
	if err != nil {
		return nil, err
	}
	defer stock.Close()
	all := client.NewSession()
	d.token = all.Export()
	group, ctx := errgroup.WithContext(ctx)
	for w := range writers.callers {
		group.Go(func() error {
			c, err := newCaller(goClient, stock, d, writers)
			for n := w; n < keys && err == nil; n += writers.callers {
				c.numbers[0], c.keys[0] = n, d.key(n)
				err = c.store(ctx)
			}
			return cmp.Or(err, all.Merge(c.session.Export()))
		})
	}
	err = group.Wait()
	d.token = all.Export()
	return d, err
}

// store writes the caller's key, as part of the dataset.
func (c *caller) store(ctx context.Context) (err error) {
	if c.valkey {
		_, err = c.send(ctx, append([]string{"SET"}, c.pairs()...))
		return err
	}
	return c.goClient.Set(client.WithSession(ctx, c.session), c.keys[0], c.value(), 0)
}

// time runs the case's callers flat out, after one untimed call by each.
func (c testCase) time(ctx context.Context, goClient *client.Client, to server, data *dataset, duration time.Duration) (Result, error) {
	stock, err := c.dialStock(to)
	if err != nil {
		return Result{}, err
	}
	defer stock.Close()
	var (
		mu        sync.Mutex
		latencies report.Histogram
		result    = Result{Case: c.name()}
	)
	round := func(limit time.Duration) (time.Duration, error) {
		group, ctx := errgroup.WithContext(ctx)
		began := time.Now()
		for range c.callers {
			group.Go(func() error {
				caller, err := newCaller(goClient, stock, data, c)
				for again := err == nil; again; again = time.Since(began) < limit && ctx.Err() == nil {
					start := time.Now()
					err := caller.call(ctx, c.command)
					if errors.Is(err, errWrong) {
						return err
					}
					took := time.Since(start)
					mu.Lock()
					if err == nil && limit > 0 {
						latencies.Record(took)
					} else if err != nil {
						result.Errors, result.FirstError = result.Errors+1, cmp.Or(result.FirstError, err.Error())
					}
					mu.Unlock()
				}
				return err
			})
		}
		err := group.Wait()
		return time.Since(began), err
	}
	if _, err := round(0); err != nil {
		return result, err
	}
	took, err := round(duration)
	result.Latency = latencies.Latency()
	result.CallsPerSec = float64(result.Latency.Count) / took.Seconds()
	result.KeysPerSecond = result.CallsPerSec * float64(c.keys)
	return result, cmp.Or(err, ctx.Err())
}
