package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
	"unsafe"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/truth"
	"github.com/waypoint-cache/waypoint/internal/shared/ctxtime"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
)

const (
	// timerSlack is how late an idle Go runtime may fire a timer. Lateness beyond
	// it is queueing in the generator, and counts as latency.
	timerSlack = 1250 * time.Microsecond

	firstRetryPause, longestRetryPause = time.Millisecond, 100 * time.Millisecond
)

// carried is what passes from hop to hop: the token, and what it stands for.
type carried struct {
	Token     string
	Past      truth.Past
	CacheTime time.Duration
	Moved     bool
	// Exposed says that the session has used the hot key, or run on a sick host.
	Exposed bool
}

// session makes checked, timed and retried calls, one at a time.
type session struct {
	carried
	g       *generator
	meter   *meter
	rng     *rand.Rand
	source  rand.PCG
	region  *region
	entry   int
	queued  time.Duration // charged to the next call
	reads   []truth.Read
	keys    []string
	text    []byte // holds the keys of reads
	value   []byte // of the last write
	inCall  driver.Session
	tracing tracing
	// room holds the buffers at first. A session wakes with cold caches, and fetches them all at once.
	room struct {
		rng   rand.Rand
		past  [16]truth.Mark
		keys  [6]string
		text  [256]byte
		reads [6]truth.Read
	}
}

func (g *generator) newSession(r *region, seed uint64) *session {
	s := &session{g: g}
	s.restart(r, seed)
	return s
}

// restart makes s a new session, which keeps only its buffers.
func (s *session) restart(r *region, seed uint64) {
	s.source.Seed(s.g.cfg.Seed, seed)
	if s.rng == nil {
		r := &s.room
		r.rng = *rand.New(&s.source)
		s.rng, s.Past, s.keys, s.text, s.reads = &r.rng, r.past[:0], r.keys[:0], r.text[:0], r.reads[:0]
	}
	s.meter = s.g.meter
	s.carried, s.region, s.queued = carried{Token: driver.NewToken, Past: s.Past[:0]}, r, 0
	s.entry, s.tracing = s.rng.IntN(len(r.entries)), tracing{}
	s.clearReads()
}

// now is time.Now for half the cost: it reads the monotonic clock alone.
func (g *generator) now() time.Time { return g.born.Add(time.Since(g.born)) }

// nextServer moves the session to another of the region's servers.
func (s *session) nextServer() {
	if n := len(s.region.entries); n > 1 {
		s.entry = (s.entry + 1 + s.rng.IntN(n-1)) % n
	}
}

// waitUntil sleeps until the next call is due.
func (s *session) waitUntil(due time.Time) {
	late := time.Since(due)
	if late < 0 {
		time.Sleep(-late)
		prefetch.Value(s)
		late = time.Since(due)
	}
	s.queued = max(0, late-timerSlack)
	s.meter.time(due, report.GeneratorLag, late, report.Counts{})
}

func (s *session) clearReads() { s.reads, s.text = s.reads[:0], s.text[:0] }

// readKey makes a key that is good until clearReads.
func (s *session) readKey(prefix string, n uint64) string {
	from := len(s.text)
	s.text = appendKey(s.text, prefix, n)
	return unsafe.String(&s.text[from], len(s.text)-from)
}

func (s *session) addFare(n int) {
	s.Exposed = s.Exposed || n == 0 && s.g.cfg.Hot == "reads"
	s.reads = append(s.reads, truth.Read{Key: s.readKey(s.g.names.fares, uint64(n)), Fare: n})
}

// read reads the keys gathered in s.reads and checks the answers, which stay
// there until clearReads.
func (s *session) read(snapshot bool, timings ...report.Timing) error {
	snapshot = snapshot && s.g.driver.Snapshots()
	s.keys = slices.Grow(s.keys[:0], len(s.reads))
	for _, r := range s.reads {
		s.keys = append(s.keys, r.Key)
	}
	var values [][]byte
	kind := "read"
	if snapshot {
		kind = "snapshot"
	}
	end, took, err := s.call(kind, len(s.keys), func(ctx context.Context, c driver.Cache, call *driver.Session) (err error) {
		values, err = c.Get(ctx, call, s.keys, snapshot)
		return err
	})
	if errors.Is(err, driver.ErrTurnedAway) {
		return err
	}
	var counts report.Counts
	if err == nil {
		counts.Reads = int64(len(values))
		for i, v := range values {
			s.reads[i].Got = v
			prefetch.Slice(v[:min(len(v), 256)])
			if v == nil {
				counts.Misses++
			}
		}
		for _, w := range s.g.checker.Check(&s.Past, s.reads, snapshot) {
			counts.Wrong++
			s.meter.note(w.Kind, s.where()+w.Detail)
		}
	}
	s.meter.call(end, took, counts, timings...)
	return err
}

// write sets key to v, or deletes it if v is nil.
func (s *session) write(key string, v *truth.Value, ttl time.Duration, timing report.Timing) error {
	var value []byte
	if v != nil {
		v.Run, v.Written = s.g.checker.Run, uint32(s.g.now().Unix())
		encode := v.Encode
		if s.g.cfg.Values == "json" {
			encode = v.EncodeJSON
		}
		s.value = encode(s.value, key, truth.DrawSize(s.rng, s.g.cfg.ValueSize), s.rng.Uint64())
		value = s.value
	}
	end, took, err := s.call("write", 1, func(ctx context.Context, c driver.Cache, call *driver.Session) error {
		return c.Put(ctx, call, key, value, ttl)
	})
	if errors.Is(err, driver.ErrTurnedAway) {
		return err
	}
	var counts report.Counts
	if err == nil {
		counts.Writes = 1
	}
	s.meter.call(end, took, counts, timing)
	return err
}

// call tries op until it succeeds or the timeout passes.
func (s *session) call(kind string, keys int, op func(context.Context, driver.Cache, *driver.Session) error) (end time.Time, took time.Duration, err error) {
	start := s.g.now()
	ctx := context.Background() // drivers bound each attempt, for less than a deadline costs
	if s.tracing.left > 0 {
		ctx = driver.Traced(ctx, &s.inCall)
	}
	for pause := firstRetryPause; ; pause = min(2*pause, longestRetryPause) {
		s.inCall.Token, s.inCall.Refusals = s.Token, 0
		err = op(ctx, s.region.entries[s.entry], &s.inCall)
		prefetch.Value(s)
		if errors.Is(err, driver.ErrTurnedAway) {
			return start, 0, err
		}
		if s.inCall.Refusals > 0 {
			s.countRefusals(start, s.inCall.Refusals, "retried by the client")
		}
		if err == nil {
			s.meter.sawChars(int64(len(s.inCall.Token)))
			if !s.g.cfg.DropToken {
				s.Token = s.inCall.Token
			}
			break
		}
		s.countFailure(start, err)
		if errors.Is(err, driver.ErrFinal) || time.Since(start)+pause > s.g.cfg.Timeout {
			break
		}
		time.Sleep(pause)
		s.nextServer()
	}
	end = s.g.now()
	took, s.queued = end.Sub(start)+s.queued, 0
	s.CacheTime += took
	if s.tracing.left > 0 {
		s.traceCall(kind, keys, start, end, took)
	}
	return end, took, err
}

func (s *session) countFailure(began time.Time, err error) {
	if errors.Is(err, driver.ErrTurnedAway) {
		s.meter.count(began, ending(err))
		return
	}
	if errors.Is(err, driver.ErrRefused) {
		s.countRefusals(began, 1, err.Error())
		return
	}
	s.meter.count(began, report.Counts{Errors: 1})
	s.meter.note("error", s.where()+err.Error())
}

// ending counts a session, other than a booking, that failed with err.
func ending(err error) report.Counts {
	if errors.Is(err, driver.ErrTurnedAway) {
		return report.Counts{TurnedAwayOther: 1, Refusals: 1}
	}
	return report.Counts{AbortedOther: 1}
}

func (s *session) countRefusals(began time.Time, n int, why string) {
	counts := report.Counts{Refusals: int64(n)}
	if s.Moved {
		counts.RefusalsMoved = int64(n)
	}
	s.meter.count(began, counts)
	s.meter.note("refused call", s.where()+why)
}

func (s *session) where() string {
	return fmt.Sprintf("at %.3f s through %s: ", time.Since(s.meter.start).Seconds(), s.region.entries[s.entry].Name())
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d < 250*time.Millisecond { // too short to be worth a timer and a select
		time.Sleep(d)
		return ctx.Err() == nil
	}
	return ctxtime.Sleep(ctx, d)
}
