package daemon

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/control/admin"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func baseConfig(t *testing.T) Config {
	const anyPort = "127.0.0.1:0"
	return Config{
		Name: "n0", Region: "r", Zone: "a", Dir: t.TempDir(), Shards: 4, MaxClients: 100,
		Expect: 3, DeadAfter: time.Hour,
		Listen: anyPort, PeerListen: anyPort, HTTPListen: anyPort,
	}
}

func TestBadSettingsAreNamed(t *testing.T) {
	taken := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	for want, change := range map[string]func(*Config){
		`--listen: ":0" is beyond loopback`:             func(c *Config) { c.Listen = ":0" },
		`--peer-listen: "0.0.0.0:0" is beyond loopback`: func(c *Config) { c.PeerListen = "0.0.0.0:0" },
		`--http-listen: "[::]:0" is beyond loopback`:    func(c *Config) { c.HTTPListen = "[::]:0" },
		"with --advertise HOST":                         func(c *Config) { c.Listen, c.Keys = ":0", t.TempDir() },
		"--advertise: ":                                 func(c *Config) { c.Advertise = "host:1" },
		"--advertise-peer: ":                            func(c *Config) { c.AdvertisePeer = "host" },
		"--listen: listen tcp":                          func(c *Config) { c.Listen = taken.Addr().String() },
		"--keys: ":                                      func(c *Config) { c.Keys = t.TempDir() },
		"--zone is not set":                             func(c *Config) { c.Zone = "" },
		"--region: ":                                    func(c *Config) { c.Region = "us east" },
		"--join: ":                                      func(c *Config) { c.Join = []string{"host"} },
		"--shards: ":                                    func(c *Config) { c.Shards = 0 },
		"--memory-limit: ":                              func(c *Config) { c.MemoryLimit = 8 },
	} {
		cfg := baseConfig(t)
		change(&cfg)
		if err := Run(t.Context(), cfg, Hooks{}, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	}
}

// logs is a node's log, from which a test learns its ports.
type logs struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *logs) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *logs) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

type testNode struct {
	topology.Node
	log  logs
	stop func()
}

func startNode(t *testing.T, cfg Config) *testNode {
	n := new(testNode)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- Run(ctx, cfg, Hooks{}, slog.New(slog.NewJSONHandler(&n.log, nil))) }()
	n.stop = sync.OnceFunc(func() {
		if cancel(); <-done != nil {
			t.Errorf("%s did not stop cleanly:\n%s", cfg.Name, &n.log)
		}
	})
	t.Cleanup(n.stop)
	hosttest.Eventually(t, "the node has started", func() bool { return strings.Contains(n.log.String(), `"starting"`) })
	var starting struct {
		Addr string
		Peer string `json:"peer_addr"`
		HTTP string `json:"http_addr"`
	}
	for line := range strings.Lines(n.log.String()) {
		if strings.Contains(line, `"starting"`) {
			testutil.Must(0, json.Unmarshal([]byte(line), &starting))
		}
	}
	n.Addr, n.PeerAddr, n.HTTPAddr = starting.Addr, starting.Peer, starting.HTTP
	return n
}

func httpStatus(c *http.Client, method, addr, path string) int {
	reply, err := c.Do(testutil.Must(http.NewRequest(method, "http://"+addr+path, nil)))
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	return reply.StatusCode
}

func copyKeys(t *testing.T, from string) string {
	to := t.TempDir()
	testutil.Must(0, os.CopyFS(to, os.DirFS(from)))
	return to
}

func TestSecureClusterAndKeyRotation(t *testing.T) {
	keys := t.TempDir()
	testutil.Must(0, secure.Create(keys))
	firstKeys, dirs := copyKeys(t, keys), t.TempDir()
	var nodes [3]*testNode
	start := func(i int, keys string) {
		cfg := baseConfig(t)
		cfg.Name, cfg.Zone, cfg.Dir, cfg.Keys = fmt.Sprint("n", i), fmt.Sprint(i), filepath.Join(dirs, fmt.Sprint(i)), keys
		if i > 0 {
			cfg.Join = []string{nodes[0].PeerAddr}
		}
		nodes[i] = startNode(t, cfg)
	}
	ready := func(i int) {
		web := testutil.Must(secure.HTTPClient(keys, secure.ClientPasswordFile))
		hosttest.Eventually(t, "the node is ready", func() bool { return httpStatus(web, "GET", nodes[i].HTTPAddr, "/readyz") == http.StatusOK })
	}
	connect := func(keys, passwordFile string) (*resptest.Conn, string) {
		config, password, err := secure.Credentials(keys, passwordFile)
		testutil.Must(0, err)
		config.ServerName = "" // as a stock client would, check the address
		return resptest.Wrap(t, testutil.Must(tls.Dial("tcp", nodes[0].Addr, config))), password
	}
	for i := range nodes {
		start(i, keys)
	}
	testutil.Must(0, testutil.Must(admin.New([]string{nodes[0].HTTPAddr}, keys, io.Discard)).Init(t.Context()))
	for i := range nodes {
		ready(i)
	}

	resptest.Dial(t, nodes[0].Addr).Expect("PING", "-ERR this node takes only TLS")
	c, adminPassword := connect(keys, secure.AdminPasswordFile)
	for _, command := range []string{"GET k", "WP.GET k new", "PING", "INFO", "CLUSTER SLOTS", "HELLO 3"} {
		c.Expect(command, "-NOAUTH")
	}
	c.Expect("AUTH "+adminPassword, "-WRONGPASS")
	c.Send("*2\r\n$4\r\nAUTH\r\n$1000000\r\n" + strings.Repeat("x", 100_000))
	if rest, _ := io.ReadAll(c.Conn); !strings.HasPrefix(string(rest), "-NOAUTH") {
		t.Errorf("a large command before AUTH got %q", rest)
	}
	old, firstPassword := connect(keys, secure.ClientPasswordFile)
	old.Expect("HELLO 3 AUTH default "+firstPassword, "%[")
	large := strings.Repeat("fare", 500_000) // many TLS records
	old.Expect("SET k "+large, "+OK")

	strangerKeys := copyKeys(t, keys)
	testutil.Must(0, os.WriteFile(filepath.Join(strangerKeys, secure.ClientPasswordFile), nil, 0o600))
	for _, c := range []struct {
		keys, password, method, path string
		refused                      bool
	}{
		{strangerKeys, secure.ClientPasswordFile, "GET", "/healthz", false},
		{strangerKeys, secure.ClientPasswordFile, "GET", "/status.json", true},
		{keys, secure.ClientPasswordFile, "GET", "/metrics", false},
		{keys, secure.ClientPasswordFile, "GET", "/admin/anything", true},
		{keys, secure.ClientPasswordFile, "POST", "/anything", true},
		{keys, secure.ClientPasswordFile, "POST", "/admin/profile", true},
		{keys, secure.AdminPasswordFile, "POST", "/admin/anything", false},
	} {
		if got := httpStatus(testutil.Must(secure.HTTPClient(c.keys, c.password)), c.method, nodes[0].HTTPAddr, c.path); got == 0 || (got == http.StatusUnauthorized) != c.refused {
			t.Errorf("%+v gave status %d", c, got)
		}
	}

	// A node and a client that are one rotation behind still get in.
	rotate := func(times int) {
		testutil.Must(0, secure.Rotate(keys))
		hosttest.Eventually(t, "the keys are reloaded", func() bool {
			ready(0)
			return strings.Count(nodes[0].log.String(), "keys reloaded") == times
		})
	}
	rotate(1)
	nodes[2].stop()
	start(2, firstKeys)
	ready(2)
	config, password, err := secure.Credentials(firstKeys, secure.ClientPasswordFile)
	testutil.Must(0, err)
	cache := testutil.Must(client.Dial(t.Context(), client.Options{Addrs: []string{nodes[2].Addr}, TLS: config, Password: password}))
	defer cache.Close()
	old.Expect("GET k", "$"+large)

	rotate(2)
	c, password = connect(keys, secure.ClientPasswordFile)
	c.Expect("AUTH "+firstPassword, "-WRONGPASS")
	c.Expect("AUTH "+password, "+OK")

	// A damaged file changes nothing.
	testutil.Must(0, os.WriteFile(filepath.Join(keys, secure.NodeFile), []byte(`{"format": 1, "gener`), 0o600))
	hosttest.Eventually(t, "the damage is noticed", func() bool {
		ready(0)
		return strings.Contains(nodes[0].log.String(), "old ones stay in use")
	})
	for _, secret := range []string{firstPassword, password, adminPassword} {
		if strings.Contains(nodes[0].log.String(), secret) {
			t.Error("a password is in the log")
		}
	}
}

func TestProfile(t *testing.T) {
	url := "http://" + startNode(t, baseConfig(t)).HTTPAddr + "/admin/profile?seconds=1"
	hosttest.Eventually(t, "the node gives a profile", func() bool {
		reply, err := http.Post(url, "", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		profile, err := gzip.NewReader(reply.Body)
		return err == nil && bytes.Contains(testutil.Must(io.ReadAll(profile)), []byte("nanoseconds"))
	})
}

func TestKeylessNodeRefusesWebPages(t *testing.T) {
	url := "http://" + startNode(t, baseConfig(t)).HTTPAddr
	rebound, crossSite := testutil.Must(http.NewRequest(http.MethodGet, url+"/status.json", nil)), testutil.Must(http.NewRequest(http.MethodPost, url+"/admin/anything", nil))
	rebound.Host = "page.example:80"
	crossSite.Header.Set("Sec-Fetch-Site", "cross-site")
	for _, request := range []*http.Request{rebound, crossSite} {
		reply, err := http.DefaultClient.Do(request)
		testutil.Must(0, err)
		if reply.Body.Close(); reply.StatusCode != http.StatusForbidden {
			t.Errorf("%s %s gave %s", request.Method, request.URL, reply.Status)
		}
	}
}
