package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// flaw is a way in which the fake store breaks its promises.
type flaw int

const (
	sound           flaw = iota
	readsLeaveToken      // a token covers the session's writes only
	tornSnapshots
	ignoresDeletes
	flipsBits
	losesWrites
)

// fake is a causal store that is as stale as it may be. Writes are numbered as
// they land, the highest version of a key wins, and a token is the number up to
// which a read must see them. Beyond that, each key lags by a random time.
type fake struct {
	flaw  flaw
	flaky bool // some writes time out, and land later

	mu      sync.Mutex
	landed  int
	version int
	keys    map[string][]fakeWrite
}

type fakeWrite struct {
	number, version int
	at              time.Time
	value           []byte
}

const fakeLag = 150 * time.Millisecond

func (*fake) Names() (string, string) { return "fake", "fake" }
func (*fake) Name() string            { return "fake" }
func (*fake) Snapshots() bool         { return true }
func (*fake) Counts() report.Client   { return report.Client{} }
func (*fake) Close()                  {}

func (f *fake) Connect([]clusterfile.Node) ([]driver.Cache, error) { return []driver.Cache{f, f}, nil }

func covered(token string) (n int) {
	for part := range strings.SplitSeq(token, ".") {
		m, _ := strconv.Atoi(part)
		n = max(n, m)
	}
	return n
}

// view returns the winner among the writes up to a number or older than a lag,
// and the last number among them.
func (f *fake) view(key string, upTo int, lag time.Duration) (value []byte, number int) {
	version := 0
	for _, w := range f.keys[key] {
		if w.number > upTo && time.Since(w.at) < lag {
			break
		}
		if number = w.number; w.version > version {
			value, version = w.value, w.version
		}
	}
	return value, number
}

func (f *fake) Get(_ context.Context, s *driver.Session, keys []string, snapshot bool) ([][]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	had := covered(s.Token)
	has, values := had, make([][]byte, len(keys))
	for i, key := range keys {
		var number int
		values[i], number = f.view(key, had, rand.N(fakeLag))
		has = max(has, number)
	}
	for i, key := range keys {
		if snapshot && f.flaw != tornSnapshots {
			values[i], _ = f.view(key, has, time.Hour)
		}
		if f.flaw == flipsBits && len(values[i]) > 40 && rand.N(100) == 0 {
			values[i] = slices.Clone(values[i])
			values[i][40] ^= 1
		}
	}
	if f.flaw == readsLeaveToken {
		has = had
	}
	s.Token = fmt.Sprint(has)
	return values, nil
}

func (f *fake) Put(_ context.Context, s *driver.Session, key string, value []byte, _ time.Duration) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.version++
	version, value := f.version, slices.Clone(value)
	land := func() {
		f.landed++
		if f.keys == nil {
			f.keys = map[string][]fakeWrite{}
		}
		f.keys[key] = append(f.keys[key], fakeWrite{f.landed, version, time.Now(), value})
	}
	switch {
	case f.flaky && rand.N(10) == 0:
		time.AfterFunc(rand.N(500*time.Millisecond), func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			land()
		})
		return errors.New("timed out")
	case f.flaw == ignoresDeletes && value == nil, f.flaw == losesWrites && rand.N(20) == 0:
	default:
		land()
	}
	s.Token = fmt.Sprint(f.landed)
	return nil
}
