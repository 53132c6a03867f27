package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

type recordCommand struct {
	Cluster    string        `required:"" placeholder:"FILE" help:"The cluster.json of a dev cluster or a fleet."`
	Recorders  []string      `required:"" placeholder:"REGION=HOST:PORT" help:"Every recorder of the run, with the region that it uses and the UDP address at which it takes tokens and pings. That port has no authentication."`
	Index      int           `required:"" help:"This recorder's place in that list, from 0."`
	Start      int64         `required:"" placeholder:"UNIX_SECONDS" help:"When each recorder begins, by its own host's clock."`
	Duration   time.Duration `default:"60s" help:"How long the load lasts. The last fault must be undone 10 s before its end."`
	Out        string        `required:"" placeholder:"FILE" help:"Where the record goes."`
	Keys       string        `placeholder:"DIR" env:"WAYPOINT_KEYS" help:"What 'waypoint keys' made, for a secure cluster."`
	Scopes     string        `placeholder:"FILE" help:"What 'waypoint scope list' printed. Keys of these scopes are used too. To declare one under load, replace the file by renaming another."`
	Rate       int           `default:"1000" help:"About how many calls to make a second."`
	Delay      bool          `help:"Hold a token that changes region for the cluster file's one-way delay. A dev cluster needs this."`
	Decisions  bool          `default:"true" negatable:"" help:"Also hold seats, count and fill carts."`
	DropTokens bool          `help:"Send 'new' in place of every token, to see that the check fails."`
}

const (
	// Of a recorder's sessions, residents never get a token from another region.
	residents, travellers, plainSessions, receivers = 6, 4, 2, 6
	// grace is how long calls are still retried after the load's end, and settle
	// how long after that end the reading back begins.
	grace, settle = 2 * second, 4 * second
)

type recorder struct {
	recordCommand
	cluster *clusterfile.File
	region  string
	near    []int // the region's nodes
	pool    rawresp.Pool
	relay   *relay
	out     *recordWriter
	wall    func() time.Time
	zero    time.Time
	end     micros

	calls, sessions atomic.Int64
	scopes          atomic.Pointer[[]scope]
	// shunned has, for each node, the time until which it is avoided for its silence.
	shunned []atomic.Int64
	mu      sync.Mutex
	written map[string]bool // guarded by mu
}

func (c *recordCommand) Run() error { return c.record(time.Now) }

func (c *recordCommand) record(wall func() time.Time) (err error) {
	r := &recorder{recordCommand: *c, wall: wall, end: inMicros(c.Duration), written: map[string]bool{}}
	// Add keeps the monotonic clock, which a step of the wall clock does not move.
	r.zero = time.Now().Add(time.Unix(c.Start, 0).Sub(wall()))
	switch {
	case c.Index < 0 || c.Index >= len(c.Recorders):
		return fmt.Errorf("--index %d is not among the %d recorders", c.Index, len(c.Recorders))
	case c.Rate < 1:
		return errors.New("--rate must be at least 1")
	case r.now() >= r.end:
		return fmt.Errorf("a run from --start %d is already over", c.Start)
	}
	if r.cluster, err = clusterfile.Read(c.Cluster); err != nil {
		return err
	}
	r.region, _, _ = strings.Cut(c.Recorders[c.Index], "=")
	r.shunned = make([]atomic.Int64, len(r.cluster.Nodes))
	r.near = r.nodesWhere(func(n clusterfile.Node) bool { return n.Region == r.region })
	if r.near == nil {
		return fmt.Errorf("%s has no region %q", c.Cluster, r.region)
	}
	if _, err := r.readScopes(); err != nil {
		return err
	}
	if r.pool.TLS, r.pool.Password, err = secure.Credentials(c.Keys, secure.ClientPasswordFile); err != nil {
		return err
	}
	defer r.pool.Close()
	if err := r.reachAny(); err != nil {
		return err
	}
	if r.relay, err = listen(c.Recorders, c.Index, c.Start, r.now); err != nil {
		return err
	}
	defer r.relay.conn.Close()
	if r.out, err = createRecord(c.Out); err != nil {
		return err
	}
	return errors.Join(r.run(), r.out.close())
}

// reachAny fails at once for wrong keys or addresses, which would fill a record with nothing.
func (r *recorder) reachAny() error {
	s := r.newSession()
	s.wait = remoteWait
	var t try
	for _, n := range r.near {
		s.nodes = []int{n}
		t, _ = s.try([]string{"TIME"})
		if t.Outcome == "" {
			return nil
		}
	}
	return fmt.Errorf("no node of %s answers: %s", r.region, t.Outcome)
}

func (r *recorder) run() error {
	r.out.add(line{Header: &header{r.Index, len(r.Recorders), r.Start, r.cluster.Nodes}})
	began := r.now()
	ctx, stop := context.WithCancel(context.Background())
	steps := make(chan []step)
	go func() { steps <- r.keepTime(ctx) }()
	r.sleepUntil(0)
	var work sync.WaitGroup
	var stalls []span
	var writers []*session
	start := func(count int, do func(s *session, i int)) {
		for i := range count {
			s := r.newSession()
			writers = append(writers, s)
			work.Go(func() { do(s, i) })
		}
	}
	work.Go(func() { stalls = r.watchStalls() })
	start(residents, func(s *session, _ int) { (&task{session: s}).run(r.relay.forResidents) })
	start(travellers, func(s *session, i int) { (&task{session: s, travels: true, waits: i == 0}).run(r.relay.forTravellers) })
	start(1, func(s *session, _ int) { s.writeAtomicRow() })
	work.Go(r.newSession().writePipelines)
	work.Go(r.newSession().readPipelines)
	start(1, func(s *session, _ int) { s.stream() })
	for range receivers {
		work.Go(r.receiveStreams)
	}
	var watched []*stretch
	work.Go(func() { watched = r.newSession().watchOwnKeys() })
	var heard listened
	work.Go(func() { heard = r.listen() })
	start(1, func(s *session, _ int) { s.readCopies() })
	var stock map[string]tally
	if r.Decisions {
		work.Go(func() { stock = r.shop() })
	}
	if r.Scopes != "" {
		start(scopedTasks, func(s *session, i int) {
			(&task{session: s.roam(), travels: true, waits: i == 0}).run(r.relay.forRoamers)
		})
		start(1, func(s *session, _ int) { s.roam().writeChain() })
	}
	start(plainSessions, func(s *session, _ int) { s.feedPlainReader(everywhere) })
	start(1, func(s *session, _ int) { s.listFreshKeys(everywhere) })
	startRounds := func(sc scope) {
		start(1, func(s *session, _ int) { s.writeRounds(sc) })
		work.Go(func() { r.watchRounds(sc) })
	}
	startRounds(everywhere)
	err := r.followScopes(func(sc scope) {
		start(1, func(s *session, _ int) { s.roam().feedPlainReader(sc) })
		start(1, func(s *session, _ int) { s.roam().listFreshKeys(sc) })
		if sc.keptIn(r.region) {
			startRounds(sc)
		}
	})
	work.Wait()
	// A recorder whose clock is behind is still writing.
	r.sleepUntil(r.end + settle + r.relay.lead())
	r.readBack(writers)
	r.takeStock(stock)
	stop()
	r.out.add(line{Trailer: &trailer{span{began, r.now()}, stalls, r.relay.heard(), <-steps, r.knownScopes()[1:], watched, heard}})
	return err
}

func (r *recorder) now() micros         { return inMicros(time.Since(r.zero)) }
func (r *recorder) running() bool       { return r.now() < r.end }
func (r *recorder) sleepUntil(t micros) { time.Sleep(time.Duration(t-r.now()) * time.Microsecond) }

// pause is a random time to wait after so many calls, for the recorder to keep its rate.
func (r *recorder) pause(calls int64) time.Duration {
	mean := time.Duration(calls) * (residents + travellers + plainSessions) * time.Second / time.Duration(r.Rate)
	return rand.N(2*mean + 1)
}

// next returns a number above 0 that no other recorder's counter gives.
func (r *recorder) next(counter *atomic.Int64) int64 {
	return counter.Add(1)*int64(len(r.Recorders)) + int64(r.Index)
}

func (r *recorder) nodesWhere(chosen func(clusterfile.Node) bool) (nodes []int) {
	for i, n := range r.cluster.Nodes {
		if chosen(n) {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// choose prefers a node that has not just been silent, so that a paused one does
// not hold up every session.
func (r *recorder) choose(nodes []int) int {
	lively := slices.DeleteFunc(slices.Clone(nodes), func(n int) bool { return micros(r.shunned[n].Load()) > r.now() })
	if len(lively) == 0 {
		return pick(nodes)
	}
	return pick(lively)
}

// watchStalls measures when a thread with nothing to do but wake up could not.
func (r *recorder) watchStalls() (stalls []span) {
	const nap, stall = second / 250, second / 50
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for r.running() {
		due := r.now() + nap
		r.sleepUntil(due)
		if r.now()-due > stall {
			stalls = append(stalls, span{due, r.now()})
		}
	}
	return stalls
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }
