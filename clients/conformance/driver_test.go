//go:build node

package conformance

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/client/wptest"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

// program is a request to a driver. Its entry points are /enter, and /domain, whose cookies are
// for larkspur.test. The body for /lines has a program on each line, which runs as it arrives.
type program struct {
	// Cache is the client's addresses, after the word "several" for a client of one of several
	// clusters, or "patient" for one that falls back only after 5 s. The word "fake" alone is the client's fake.
	// A driver keeps one client for each list.
	Cache []string `json:"cache"`
	Steps []step   `json:"steps"`
}

// step is one call. Its result is text: a value, "nil" for a miss, or "ok". A failure
// gives "!" and the error's code, or TURNEDAWAY, and ends the program.
type step struct {
	// Op is get, mget (whose values are joined with commas), set, del (with Revision, if set), invalidate, or one of:
	//
	//	atomic  sets Keys to Value and deletes Key, in one write
	//	load    a safe fill, whose loader gets URL with a plain HTTP client
	//	row     one by revision, in Group if set, whose loader gets "value revision" from URL/any or URL/primary,
	//	        and fails with NOROW if that gives nothing
	//	page    reads Keys through, each in the group that follows a "@" in its name; its loader posts the missing keys
	//	        to URL/any or URL/primary, and gets a line "key value revision" for each row
	//	fallbacks  gives the client's count of them
	//	warm    fills Keys, in Group if set, with what URL/primary gives for each batch; its result is "cached/skipped"
	//	spread  sets each of Keys to its own name and Value, in parallel
	//	call    posts Value to URL with the token, and gives the response's body
	//	consume runs Steps in the session of a message with these Headers, and gives their results
	//	publish stamps a message, and gives its token and stamp, joined with a comma
	//	decide  makes the typed call that Value names, on Key with Args; see decisions_test.go
	//	sync    covers every region's acknowledged writes
	//	watch   watches Keys, or the prefix Group, and gets URL after the first event; it reads Key after each
	//	        but progress, and gives Value once that is found
	//	flush   sends the results so far and a newline, and has none of its own
	//	wait    gets URL with a plain HTTP client, and gives the body
	//	listen  is call, but runs Steps after each line of the response, and gives their results
	//	upload  is call with a streamed body, which has a line with the result of each of Steps
	//
	// With Headers, a set, del, atomic or decide takes its ID from that message and Step.
	Op       string   `json:"op"`
	Key      string   `json:"key"`
	Keys     []string `json:"keys"`
	Value    string   `json:"value"`
	Args     []string `json:"args"`
	TTLMs    int      `json:"ttlMs"`
	URL      string   `json:"url"`
	Group    string   `json:"group"`
	Revision int64    `json:"revision,omitempty"`
	// LagMs is what a row or a page reports of its standby. If it is negative, that report fails.
	LagMs int `json:"lagMs"`
	// WaitMs, if set, is a load's deadline, after which its result is "!TRYAGAIN".
	WaitMs int `json:"waitMs,omitempty"`
	// AbsentMs, if set, is how long a row or a page caches that there is no row.
	AbsentMs int `json:"absentMs,omitempty"`

	Headers map[string]string `json:"headers,omitempty"`
	Steps   []step            `json:"steps,omitempty"`
	Step    int               `json:"step"`
}

// drivers start a service and return its URL.
var drivers = map[string]func(*testing.T) string{
	"go":   startGoDriver,
	"node": func(t *testing.T) string { return startService(t, exec.Command("node", "../node/dist/test/driver.js")) },
	"python": func(t *testing.T) string {
		return startService(t, devtest.InstallPython(t).Command("../python/tests/driver.py", "wsgi"))
	},
	"python-asyncio": func(t *testing.T) string {
		return startService(t, devtest.InstallPython(t).Command("../python/tests/driver.py", "asgi"))
	},
}

func serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// startService runs a program that prints its URL, until the test ends.
func startService(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	cmd.Stderr = t.Output()
	_, errIn := cmd.StdinPipe() // some run only while it is open
	out, errOut := cmd.StdoutPipe()
	must(t, errors.Join(errIn, errOut, cmd.Start()))
	t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	url, err := bufio.NewReader(out).ReadString('\n')
	must(t, err)
	return strings.TrimSpace(url)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type goDriver struct {
	t      *testing.T
	mu     sync.Mutex
	caches map[string]*client.Client
}

func startGoDriver(t *testing.T) string {
	d, mux := &goDriver{t: t}, http.NewServeMux()
	mux.Handle("/", wphttp.Handler(d, "/enter"))
	mux.Handle("/domain", wphttp.Options{CookieDomain: "larkspur.test"}.Handler(d, "/domain"))
	return serve(t, mux)
}

func (d *goDriver) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var results []string
	for programs := json.NewDecoder(r.Body); programs.More(); {
		var p program
		if err := programs.Decode(&p); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		results = append(results, d.runAll(r.Context(), w, p)...)
	}
	_, _ = io.WriteString(w, strings.Join(results, " "))
}

// runAll returns the results that it has not flushed.
func (d *goDriver) runAll(ctx context.Context, w http.ResponseWriter, p program) (results []string) {
	for _, s := range p.Steps {
		if s.Op == "flush" {
			_, _ = fmt.Fprintln(w, strings.Join(results, " "))
			_, results = http.NewResponseController(w).Flush(), nil
			continue
		}
		result, err := d.run(ctx, p.Cache, s)
		if err != nil {
			return append(results, "!"+codeOf(err))
		}
		results = append(results, result)
	}
	return results
}

func (d *goDriver) cache(ctx context.Context, addrs []string) (*client.Client, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	name := strings.Join(addrs, ",")
	if cache, ok := d.caches[name]; ok {
		return cache, nil
	}
	opts := client.Options{Addrs: addrs}
	if addrs[0] == "several" {
		opts = client.Options{Addrs: addrs[1:], SeveralClusters: true}
	}
	if addrs[0] == "patient" {
		opts = client.Options{Addrs: addrs[1:], FallbackAfter: 5 * time.Second}
	}
	cache, err := d.dial(ctx, opts)
	if err != nil {
		return nil, err
	}
	d.t.Cleanup(func() { _ = cache.Close() })
	if d.caches == nil {
		d.caches = map[string]*client.Client{}
	}
	d.caches[name] = cache
	return cache, nil
}

func (d *goDriver) dial(ctx context.Context, opts client.Options) (*client.Client, error) {
	if opts.Addrs[0] != "fake" {
		return client.Dial(ctx, opts)
	}
	fake := wptest.New(d.t)
	fake.Define(takeSeats, func(call func(string, ...string) any, args []string) any { return call("DECRBY", args...) })
	return fake.Client, nil
}

func (d *goDriver) run(ctx context.Context, addrs []string, s step) (string, error) {
	cache, err := d.cache(ctx, addrs)
	if err == nil && s.Headers != nil && s.Op != "consume" {
		ctx, err = client.WithMessageID(ctx, client.MapCarrier(s.Headers), time.Time{}, s.Step)
	}
	if err != nil {
		return "", err
	}
	if s.WaitMs != 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, time.Duration(s.WaitMs)*time.Millisecond)
		defer cancel()
	}
	ttl, absentTTL := time.Duration(s.TTLMs)*time.Millisecond, time.Duration(s.AbsentMs)*time.Millisecond
	switch s.Op {
	case "get":
		value, _, err := cache.Get(ctx, s.Key)
		return show(value), err
	case "mget":
		values, err := cache.MGet(ctx, s.Keys...)
		return show(values...), err
	case "set":
		return "ok", cache.Set(ctx, s.Key, []byte(s.Value), ttl)
	case "atomic":
		changes := []client.Change{{Key: s.Key, Delete: true}}
		for _, key := range s.Keys {
			changes = append(changes, client.Change{Key: key, Value: []byte(s.Value), TTL: time.Duration(s.TTLMs) * time.Millisecond})
		}
		return "ok", cache.Atomic(ctx, changes...)
	case "del":
		if s.Revision != 0 {
			return "ok", cache.DelRow(ctx, s.Key, s.Revision)
		}
		return "ok", cache.Del(ctx, s.Key)
	case "invalidate":
		return "ok", cache.Invalidate(ctx, s.Group)
	case "row":
		value, err := cache.GetOrLoadRow(ctx, s.Key, client.RowOptions{TTL: ttl, AbsentTTL: absentTTL, Group: s.Group, StandbyLag: s.lag}, s.loadRow)
		return show(value), err
	case "page":
		groupOf := func(key string) string { _, group, _ := strings.Cut(key, "@"); return group }
		values, err := cache.GetOrLoadRows(ctx, s.Keys, client.RowOptions{TTL: ttl, AbsentTTL: absentTTL, GroupOf: groupOf, StandbyLag: s.lag}, s.loadRows)
		return show(values...), err
	case "fallbacks":
		return fmt.Sprint(cache.Stats().Fallbacks), nil
	case "warm":
		done, err := cache.Warm(ctx, slices.Values(s.Keys), client.WarmOptions{TTL: ttl, Group: s.Group}, s.warmRows)
		return fmt.Sprint(done.Cached, "/", done.Skipped), err
	case "load":
		value, err := cache.GetOrLoad(ctx, s.Key, ttl, func(ctx context.Context) ([]byte, error) {
			return fetch(ctx, http.DefaultClient, http.MethodGet, s.URL, "")
		})
		return show(value), err
	case "consume":
		return d.consume(addrs, s)
	case "spread":
		var all errgroup.Group
		for _, key := range s.Keys {
			all.Go(func() error { return cache.Set(ctx, key, []byte(key+s.Value), 0) })
		}
		return "ok", all.Wait()
	case "call":
		body, err := fetch(ctx, carrying, http.MethodPost, s.URL, s.Value)
		return string(body), err
	}
	return d.runHop(ctx, cache, addrs, s)
}

func (d *goDriver) runHop(ctx context.Context, cache *client.Client, addrs []string, s step) (string, error) {
	switch s.Op {
	case "decide":
		return typedCall(ctx, cache, s)
	case "watch":
		return watchUntil(ctx, cache, s)
	case "sync":
		return "ok", cache.Sync(ctx)
	case "publish":
		message := client.MapCarrier{}
		err := cache.Inject(ctx, message)
		return message[client.Header] + "," + message[client.MessageHeader], err
	case "wait":
		body, err := fetch(ctx, http.DefaultClient, http.MethodGet, s.URL, "")
		return string(body), err
	case "listen":
		return d.listen(ctx, addrs, s)
	case "upload":
		lines, out := io.Pipe()
		go func() {
			defer out.Close()
			for _, each := range s.Steps {
				_, _ = fmt.Fprintln(out, d.runAll(ctx, nil, program{addrs, []step{each}})[0])
			}
		}()
		body, err := send(ctx, carrying, http.MethodPost, s.URL, lines)
		return string(body), err
	}
	return "", errors.New("no such step")
}

func (d *goDriver) listen(ctx context.Context, addrs []string, s step) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.URL, strings.NewReader(s.Value))
	if err != nil {
		return "", err
	}
	response, err := carrying.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var results []string
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		results = append(results, d.runAll(ctx, nil, program{addrs, s.Steps})...)
	}
	return strings.Join(results, " "), lines.Err()
}

func (d *goDriver) consume(addrs []string, message step) (string, error) {
	ctx, err := client.Extract(d.t.Context(), client.MapCarrier(message.Headers))
	results := make([]string, len(message.Steps))
	for i := 0; i < len(results) && err == nil; i++ {
		results[i], err = d.run(ctx, addrs, message.Steps[i])
	}
	return strings.Join(results, " "), err
}

var sourcePaths = map[client.Source]string{client.AnyCopy: "/any", client.Primary: "/primary"}

func (s step) loadRows(ctx context.Context, from client.Source, keys []string) (map[string]client.Loaded, error) {
	body, err := fetch(ctx, http.DefaultClient, http.MethodPost, s.URL+sourcePaths[from], strings.Join(keys, " "))
	rows := map[string]client.Loaded{}
	for line := range strings.Lines(string(body)) {
		var key string
		var row client.Loaded
		if _, err := fmt.Sscan(line, &key, &row.Value, &row.Revision); err != nil {
			return nil, err
		}
		rows[key] = row
	}
	return rows, err
}

func (s step) loadRow(ctx context.Context, from client.Source) (value []byte, revision int64, err error) {
	body, err := fetch(ctx, http.DefaultClient, http.MethodGet, s.URL+sourcePaths[from], "")
	if err == nil && len(body) == 0 {
		err = client.ErrNoRow
	} else if err == nil {
		_, err = fmt.Sscan(string(body), &value, &revision)
	}
	return value, revision, err
}

var carrying = &http.Client{Transport: wphttp.Transport{}}

func fetch(ctx context.Context, caller *http.Client, method, url, body string) ([]byte, error) {
	return send(ctx, caller, method, url, strings.NewReader(body))
}

func send(ctx context.Context, caller *http.Client, method, url string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	response, err := caller.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func show(values ...[]byte) string {
	for i := range values {
		if values[i] == nil {
			values[i] = []byte("nil")
		}
	}
	return string(bytes.Join(values, []byte(",")))
}

func codeOf(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return "TRYAGAIN"
	}
	if errors.Is(err, client.ErrTurnedAway) {
		return "TURNEDAWAY"
	}
	for code, sentinel := range map[string]error{
		"NOTOKEN": client.ErrNoToken, "BADTOKEN": client.ErrBadToken, "INVALID": client.ErrInvalid,
		"TRYAGAIN": client.ErrTryAgain, "OOM": client.ErrOOM, "LOST": client.ErrLost, "STALE": client.ErrStale, "BUSY": client.ErrBusy,
		"BADID": client.ErrBadID, "NOPERM": client.ErrNoPerm, "NOROW": client.ErrNoRow, "WRONGTYPE": client.ErrWrongType,
	} {
		if errors.Is(err, sentinel) {
			return code
		}
	}
	if errors.Is(err, client.ErrUnavailable) {
		return "UNAVAILABLE"
	}
	if refusal, ok := errors.AsType[*client.ServerError](err); ok && refusal.Prefix == "ERR" {
		return "ERR"
	}
	return err.Error()
}
