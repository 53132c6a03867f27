package faults

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// The time limits of the Go, Node.js and Python clients.
const (
	// silenceLimit is the most that a silent connection or a paused node may cost a call.
	silenceLimit = 100 * time.Millisecond
	// returnLimit is how soon a server that is back is in use.
	returnLimit = 2 * time.Second
)

// clientLoad is part of the plan that a client's program gets as its last argument. Each caller
// reads Key, or sets it to SetBytes, again and again in a new session or one from Token.
type clientLoad struct {
	Name string `json:"name"`
	// Loads with the same Client share one.
	Client   int      `json:"client"`
	Addrs    []string `json:"addrs"`
	Callers  int      `json:"callers"`
	Key      string   `json:"key"`
	Token    string   `json:"token"`
	SetBytes int      `json:"setBytes"`
	PauseMs  int      `json:"pauseMs"`
}

// clientCall is a line of the program's output, from the client's trace.
type clientCall struct {
	Load, Error  string
	Start        int64 // in Unix nanoseconds
	Took, Waited time.Duration
	Attempts     int
	span         span
}

// clientRun is a program that makes calls until the test ends.
type clientRun struct {
	*rig
	mu    sync.Mutex
	calls []clientCall
}

// forEachClient runs a test for each client, on one cluster.
func forEachClient(t *testing.T, cluster *rig, test func(r *rig, run func(...clientLoad) *clientRun)) {
	each := func(t *testing.T, program func(plan string) *exec.Cmd) {
		r := &rig{t: t, canary: cluster.canary, dev: cluster.dev, file: cluster.file}
		test(r, func(plan ...clientLoad) *clientRun { return r.runClient(program, plan) })
	}
	t.Run("go", func(t *testing.T) {
		r := &rig{t: t, canary: cluster.canary, dev: cluster.dev, file: cluster.file}
		test(r, func(plan ...clientLoad) *clientRun { return r.runGoClient(plan) })
	})
	t.Run("node", func(t *testing.T) {
		const script = "../../clients/node/dist/test/timed.js"
		if _, err := os.Stat(script); err != nil && os.Getenv("CI") != "true" {
			t.Skip("run npm ci in clients/node")
		}
		each(t, func(plan string) *exec.Cmd { return exec.Command("node", script, plan) })
	})
	t.Run("python", func(t *testing.T) {
		python := devtest.InstallPython(t)
		for _, form := range []string{"threads", "asyncio"} {
			t.Run(form, func(t *testing.T) {
				each(t, func(plan string) *exec.Cmd { return python.Command("../../clients/python/tests/timed.py", form, plan) })
			})
		}
	})
}

// runClient returns once the plan's first load has had an answer.
func (r *rig) runClient(program func(plan string) *exec.Cmd, plan []clientLoad) *clientRun {
	text, err := json.Marshal(plan)
	r.must(err)
	cmd, run := program(string(text)), &clientRun{rig: r}
	cmd.Stderr = r.t.Output()
	out, err := cmd.StdoutPipe()
	r.must(err)
	r.must(cmd.Start())
	r.t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	go func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			var call clientCall
			if json.Unmarshal(lines.Bytes(), &call) == nil {
				run.add(call)
			}
		}
	}()
	run.answered(plan[0].Name, 0)
	return run
}

// runGoClient is runClient for the Go client, which runs in this process.
func (r *rig) runGoClient(plan []clientLoad) *clientRun {
	type loadName struct{}
	run, caches := &clientRun{rig: r}, map[int]*client.Client{}
	trace := func(ctx context.Context, c client.Call) {
		call := clientCall{Start: c.Start.UnixNano(), Took: time.Since(c.Start), Waited: c.Waited, Attempts: c.Attempts}
		if call.Load, _ = ctx.Value(loadName{}).(string); c.Err != nil {
			call.Error = c.Err.Error()
		}
		run.add(call)
	}
	var callers sync.WaitGroup
	r.t.Cleanup(callers.Wait)
	for _, load := range plan {
		cache := caches[load.Client]
		if cache == nil {
			var err error
			cache, err = client.Dial(r.t.Context(), client.Options{Addrs: load.Addrs, Trace: trace})
			r.must(err)
			r.t.Cleanup(func() { _ = cache.Close() })
			caches[load.Client] = cache
		}
		begun, err := client.Import(cmp.Or(load.Token, "new"))
		r.must(err)
		ctx, value := context.WithValue(r.t.Context(), loadName{}, load.Name), []byte(testutil.Noise("", load.SetBytes))
		for range load.Callers {
			callers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Duration(load.PauseMs) * time.Millisecond) {
					if task := client.WithSession(ctx, begun.Fork()); len(value) > 0 {
						_ = cache.Set(task, load.Key, value, 0) // the trace reports a failure
					} else {
						_, _, _ = cache.Get(task, load.Key)
					}
				}
			})
		}
	}
	run.answered(plan[0].Name, 0)
	return run
}

func (c *clientRun) add(call clientCall) {
	from := time.Unix(0, call.Start).Sub(c.born)
	call.span = span{from, from + call.Took}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls = append(c.calls, call)
}

// ended returns the calls of a load that have ended after a time, the quickest first.
func (c *clientRun) ended(load string, after time.Duration) []clientCall {
	c.mu.Lock()
	defer c.mu.Unlock()
	calls := slices.DeleteFunc(slices.Clone(c.calls), func(call clientCall) bool { return call.Load != load || call.span.to < after })
	slices.SortFunc(calls, func(a, b clientCall) int { return int(a.Took - b.Took) })
	return calls
}

// answered waits for a call of a load to succeed after a time.
func (c *clientRun) answered(load string, after time.Duration) span {
	c.t.Helper()
	return c.eventually(load+" is answered", func() bool {
		return slices.ContainsFunc(c.ended(load, after), func(call clientCall) bool { return call.Error == "" })
	})
}

// unharmed requires that no call since a time has failed, or taken over silenceLimit.
func (c *clientRun) unharmed(since time.Duration, loads ...string) {
	c.t.Helper()
	for _, load := range loads {
		c.answered(load, c.now())
		calls := c.ended(load, since)
		c.t.Logf("%s: %d calls, the slowest %v", load, len(calls), calls[len(calls)-1].Took)
		for _, call := range calls {
			if call.Error != "" || c.overran(load, call.span, silenceLimit) {
				c.t.Fatalf("%+v", call)
			}
		}
	}
}

func TestSilentConnectionCostsClientsLittle(t *testing.T) {
	forEachClient(t, start(t, 1, 3), func(r *rig, run func(...clientLoad) *clientRun) {
		b := r.balance(r.file.Nodes[0].Addr)
		addrs := []string{b.addr}
		c := run(
			clientLoad{Name: "large writes", Addrs: addrs, Callers: 1, Key: "large", SetBytes: 100_000, PauseMs: 20},
			clientLoad{Name: "large reads", Addrs: addrs, Callers: 1, Key: "large", PauseMs: 20},
			clientLoad{Name: "writes", Addrs: addrs, Callers: 2, Key: "small", SetBytes: 3, PauseMs: 10},
			clientLoad{Name: "reads", Addrs: addrs, Callers: 2, Key: "small", PauseMs: 10},
		)
		time.Sleep(300 * time.Millisecond)
		since := r.now()
		for range 3 {
			b.forget()
			time.Sleep(200 * time.Millisecond)
		}
		c.unharmed(since, "reads", "writes", "large reads", "large writes")
		if !slices.ContainsFunc(c.ended("reads", since), func(call clientCall) bool { return call.Attempts > 1 && call.Waited > call.Took/2 }) {
			r.t.Error("no trace shows the wait for a second attempt")
		}
	})
}

func TestPausedNodeBehindABalancerCostsClientsLittle(t *testing.T) {
	forEachClient(t, start(t, 1, 3), func(r *rig, run func(...clientLoad) *clientRun) {
		addrs := []string{r.balance(r.file.Addrs("us-east")...).addr}
		c := run(clientLoad{Name: "reads", Addrs: addrs, Callers: 4, Key: "fare", PauseMs: 5})
		time.Sleep(300 * time.Millisecond)
		since := r.now()
		for _, n := range r.file.Nodes {
			r.fault("pause", n.Name)
			time.Sleep(300 * time.Millisecond)
			r.fault("resume", n.Name)
			time.Sleep(300 * time.Millisecond)
		}
		c.unharmed(since, "reads")
	})
}

// The server slows a step at a time, so that it never seems silent.
func TestClientsLeaveASlowServer(t *testing.T) {
	const step, lag = 5 * time.Millisecond, 40 * time.Millisecond
	forEachClient(t, start(t, 1, 3), func(r *rig, run func(...clientLoad) *clientRun) {
		b := r.balance(r.file.Nodes[0].Addr)
		addrs := []string{b.addr, r.balance(r.file.Nodes[1].Addr).addr}
		c := run(clientLoad{Name: "reads", Addrs: addrs, Callers: 2, Key: "fare", PauseMs: 5})
		for b.lag.Add(int64(step)) < int64(lag) {
			time.Sleep(100 * time.Millisecond)
		}
		since := r.now()
		time.Sleep(time.Second)
		c.answered("reads", r.now())
		calls := c.ended("reads", since)
		median := calls[len(calls)/2].Took
		r.t.Logf("%d reads, with a median of %v", len(calls), median)
		if median >= lag {
			r.t.Error("most went to the slow server")
		}
	})
}

func TestClientsRedialWithBackOff(t *testing.T) {
	// The pauses double from 1 ms at the least, up to half a second at the least.
	const outage, mostDials = 2 * time.Second, 20
	forEachClient(t, start(t, 1, 3), func(r *rig, run func(...clientLoad) *clientRun) {
		b := r.balance(r.file.Nodes[0].Addr)
		c := run(clientLoad{Name: "reads", Addrs: []string{b.addr}, Callers: 50, Key: "fare", PauseMs: 50})
		time.Sleep(200 * time.Millisecond)
		b.down.Store(true)
		before := b.dials.Load()
		time.Sleep(outage)
		dials := b.dials.Load() - before
		b.down.Store(false)
		back := c.answered("reads", r.now())
		r.t.Logf("%d dials in %v, and back after %v", dials, outage, back.length())
		if dials > mostDials || r.overran("coming back", back, returnLimit) {
			r.t.Errorf("want at most %d dials, and to be back within %v", mostDials, returnLimit)
		}
	})
}

// A second client in the same process shows a small read's time alone, on as busy a server.
// The balancer keeps both there, since a client that knows an idle server may move to it.
func TestLargeReadsHoldUpNoSmallOne(t *testing.T) {
	cluster := start(t, 1, 3)
	conn := cluster.connect(cluster.file.Nodes[0])
	cluster.say(conn, "SET small 399")
	_, err := conn.Do(patience, "SET", "large", strings.Repeat("v", 1<<20))
	cluster.must(err)
	forEachClient(t, cluster, func(r *rig, run func(...clientLoad) *clientRun) {
		addrs := []string{r.balance(r.file.Nodes[0].Addr).addr}
		c := run(
			clientLoad{Name: "large", Addrs: addrs, Callers: 200, Key: "large"},
			clientLoad{Name: "beside", Addrs: addrs, Callers: 2, Key: "small", PauseMs: 5},
			clientLoad{Name: "alone", Client: 1, Addrs: addrs, Callers: 2, Key: "small", PauseMs: 5},
		)
		r.eventually("each caller has had a large value", func() bool { return len(c.ended("large", 0)) > 400 })
		since := r.now()
		r.eventually("there are enough small reads", func() bool {
			time.Sleep(time.Second)
			return len(c.ended("beside", since)) >= 40
		})
		// A Python thread's reads are mostly random waits for its interpreter, so medians of 40 can differ twofold by chance.
		for reads := 80; reads <= 200; reads += 40 {
			r.eventually("there are 40 more", func() bool { return len(c.ended("beside", since)) >= reads })
		}
		beside, alone := c.ended("beside", since), c.ended("alone", since)
		got, want := beside[len(beside)/2].Took, alone[len(alone)/2].Took
		r.t.Logf("beside %d large reads the median is %v, and %v alone", len(c.ended("large", since)), got, want)
		if got > 2*want {
			r.t.Error("that is over twice as long")
		}
	})
}

// Sessions from the east read in the west, which is cut off. One client also lists the east.
func TestCutCausesNoRetryStorm(t *testing.T) {
	const mostAttempts = 16 // pauses of half their most allow no more within the timeout, with 100 ms for a refusal
	cluster := start(t, 2, 3)
	east, west := cluster.nodesIn("us-east")[0], cluster.nodesIn("us-west")[0]
	cluster.fault("cut", "us-east")
	written, err := cluster.connect(east).Do(patience, "WP.SET", "fare", "399", "new", "ID", "*")
	cluster.must(err)
	token := string(written.Text)
	forEachClient(t, cluster, func(r *rig, run func(...clientLoad) *clientRun) {
		home, both := []string{west.Addr}, []string{west.Addr, east.Addr}
		c := run(
			clientLoad{Name: "local", Addrs: home, Callers: 2, Key: "seat", PauseMs: 10},
			clientLoad{Name: "stranded", Addrs: home, Callers: 40, Key: "fare", Token: token},
			clientLoad{Name: "abroad", Client: 1, Addrs: both, Callers: 2, Key: "fare", Token: token, PauseMs: 10},
		)
		time.Sleep(500 * time.Millisecond)
		since := r.now()
		r.eventually("the stranded calls end", func() bool { return len(c.ended("stranded", 0)) >= 40 })
		c.unharmed(since, "local")
		attempts, stranded := 0, c.ended("stranded", 0)
		for _, call := range stranded {
			if attempts += call.Attempts; !strings.Contains(call.Error, "TRYAGAIN") || call.Waited < call.Took*9/10 {
				r.t.Errorf("want TRYAGAIN, and its whole wait in the trace: %+v", call)
			}
		}
		c.answered("abroad", 0)
		abroad := c.ended("abroad", 0)
		r.t.Logf("%d stranded calls made %d attempts; a call abroad took %v", len(stranded), attempts, abroad[len(abroad)/2].Took)
		if attempts > mostAttempts*len(stranded) {
			r.t.Errorf("that is over %d each", mostAttempts)
		}
		if i := slices.IndexFunc(abroad, func(call clientCall) bool { return call.Error != "" }); i >= 0 {
			r.t.Errorf("the east could have answered %+v", abroad[i])
		}
	})
}

// Thousands of sessions from the east read in the west, on the client that local sessions use.
func TestThousandsOfStrandedCallsSpareLocalSessions(t *testing.T) {
	needLong(t)
	const crossingPerSecond, length = 4000, 6 * time.Second
	r := start(t, 2, 3)
	east := r.connect(r.nodesIn("us-east")[0])
	cache, err := client.Dial(t.Context(), client.Options{Addrs: []string{r.nodesIn("us-west")[0].Addr}})
	r.must(err)
	defer cache.Close()
	// localP99 times sessions of a write and ten reads.
	localP99 := func() time.Duration {
		traveller, err := client.Import(r.say(east, "WP.SET fare 399 new ID *")[1:])
		r.must(err)
		ctx, cancel := context.WithCancel(t.Context())
		var crossing, local sync.WaitGroup
		var mu sync.Mutex
		var took []time.Duration
		for began, crossed := r.now(), 0; r.now()-began < length; time.Sleep(2 * time.Millisecond) {
			for ; crossed < int((r.now()-began).Seconds()*crossingPerSecond); crossed++ {
				crossing.Go(func() { _, _, _ = cache.Get(client.WithSession(ctx, traveller.Fork()), "fare") })
			}
			local.Go(func() {
				task, key, from := client.WithSession(ctx, client.NewSession()), r.unique("cart"), r.now()
				err := cache.Set(task, key, []byte("12A"), 0)
				for i := 0; i < 10 && err == nil; i++ {
					_, _, err = cache.Get(task, key)
				}
				if err != nil {
					t.Errorf("a local session got %v", err)
				}
				mu.Lock()
				defer mu.Unlock()
				took = append(took, r.running(span{from, r.now()}))
			})
		}
		local.Wait()
		cancel()
		crossing.Wait()
		return percentile(took, 99)
	}
	before := localP99()
	r.fault("cut", "us-east")
	during, refusals := localP99(), cache.Stats().Refusals["TRYAGAIN"]
	t.Logf("local sessions: p99 %v, and %v beside %d refusals", before, during, refusals)
	if during > 2*before || refusals < crossingPerSecond {
		t.Error("want twice as long at most, beside thousands of refusals")
	}
}
