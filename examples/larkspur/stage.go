package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

var regions = []string{"us-east", "us-west", "eu-west"}

// stage is what the services run on: the cluster, its clients, and the Node.js,
// Python and Java processes. In a real system, deployment provides all this.
type stage struct {
	caches     []*client.Client // of the three servers in the east, and one in each other region
	regional   []*client.Client // one for each of regions
	west       []string         // the addresses of its three servers
	paymentURL string
	seatsURL   string        // empty without Python
	milesURL   string        // empty without Java
	oneWay     time.Duration // from east to west
	cleanups   []func()
}

func (s *stage) onClose(cleanup func()) { s.cleanups = append(s.cleanups, cleanup) }

func (s *stage) close() {
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
}

func (s *stage) open(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "larkspur")
	if err != nil {
		return err
	}
	s.onClose(func() { _ = os.RemoveAll(dir) })
	root, err := output(ctx, "", "go", "list", "-f", "{{.Module.Dir}}", "github.com/waypoint-cache/waypoint/client")
	if err != nil {
		return fmt.Errorf("run the example from a checkout of Waypoint: %w", err)
	}
	nodePackage, binary := filepath.Join(root, "clients", "node"), filepath.Join(dir, "waypoint")
	if _, err := os.Stat(filepath.Join(nodePackage, "dist")); err != nil {
		if _, err := output(ctx, nodePackage, "npm", "ci"); err != nil {
			return fmt.Errorf("the payment service needs Node.js 20 or later, with npm: %w", err)
		}
	}
	if _, err := output(ctx, root, "go", "build", "-o", binary, "./cmd/waypoint"); err != nil {
		return err
	}
	cluster, err := s.startCluster(ctx, binary, filepath.Join(dir, "cluster"))
	if err != nil {
		return err
	}
	// Seats are sold by decisions, so their keys need a home.
	if _, err := output(ctx, dir, binary, "home", "set", "seat:", "us-east", "--dir", "cluster"); err != nil {
		return err
	}
	s.oneWay = cluster.RTT("us-east", "us-west") / 2
	s.west = cluster.Addrs("us-west")
	for _, addr := range append(cluster.Addrs("us-east"), s.west[0], cluster.Addrs("eu-west")[0]) {
		cache, err := client.Dial(ctx, client.Options{Addrs: []string{addr}})
		if err != nil {
			return err
		}
		s.onClose(func() { _ = cache.Close() })
		s.caches = append(s.caches, cache)
	}
	s.regional = s.caches[2:]
	here := filepath.Join(root, "examples", "larkspur")
	if s.paymentURL, err = s.start(exec.CommandContext(ctx, "node", filepath.Join(here, "payment", "payment.mjs"), s.west[1])); err != nil {
		return err
	}
	if err := s.startMiles(ctx, root, dir, cluster.Addrs("eu-west")[1]); err != nil {
		return err
	}
	python := cmp.Or(os.Getenv("PYTHON"), "python3")
	if exec.CommandContext(ctx, python, "-c", "import wsgiref.types").Run() != nil {
		return nil //nolint:nilerr // the example can do without its seat service
	}
	seats := exec.CommandContext(ctx, python, "-B", filepath.Join(here, "seats", "seats.py"), cluster.Addrs("us-east")[2])
	seats.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(root, "clients", "python", "src"))
	s.seatsURL, err = s.start(seats)
	return err
}

// startMiles compiles the Java service, with as much of the client as it uses, and runs it.
func (s *stage) startMiles(ctx context.Context, root, dir, addr string) (err error) {
	if exec.CommandContext(ctx, "javac", "--release", "17", "--version").Run() != nil {
		return nil //nolint:nilerr // the example can do without its loyalty service
	}
	classes := filepath.Join(dir, "classes")
	_, err = output(ctx, root, "javac", "-d", classes, "-sourcepath", "clients/java/src/main/java", "examples/larkspur/miles/Miles.java")
	if err == nil {
		s.milesURL, err = s.start(exec.CommandContext(ctx, "java", "-cp", classes, "Miles", addr))
	}
	return err
}

func (s *stage) startCluster(ctx context.Context, binary, dir string) (*clusterfile.File, error) {
	var log bytes.Buffer
	dev := exec.Command(binary, "dev", "--regions", "3", "--nodes", "3", "--dir", dir)
	dev.Stdout, dev.Stderr = &log, &log
	if err := dev.Start(); err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	go func() { _ = dev.Wait(); close(exited) }()
	s.onClose(func() { _ = dev.Process.Signal(os.Interrupt); <-exited })
	for {
		if cluster, err := clusterfile.Read(filepath.Join(dir, clusterfile.Name)); !errors.Is(err, fs.ErrNotExist) {
			return cluster, err
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-exited:
			return nil, fmt.Errorf("waypoint dev stopped:\n%s", &log)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// start runs a service that prints its URL, and stops when its input closes.
func (s *stage) start(service *exec.Cmd) (url string, err error) {
	service.Stderr = os.Stderr
	stdin, errIn := service.StdinPipe()
	stdout, errOut := service.StdoutPipe()
	if err := errors.Join(errIn, errOut, service.Start()); err != nil {
		return "", err
	}
	s.onClose(func() { _ = stdin.Close(); _ = service.Wait() })
	if url, err = bufio.NewReader(stdout).ReadString('\n'); err != nil {
		return "", fmt.Errorf("%v did not start: %w", service.Args, err)
	}
	return strings.TrimSpace(url), nil
}

// deploy starts the Go services, and the queue between storefront and billing.
func (s *stage) deploy(ctx context.Context, carry bool) *larkspur {
	l := &larkspur{
		storefrontCache: s.caches[0], checkoutCache: s.caches[1], pricingCache: s.caches[1],
		receiptsCache: s.caches[2], billingCache: s.caches[3],
		paymentURL: s.paymentURL, seatsURL: s.seatsURL, milesURL: s.milesURL, carry: carry, billed: make(chan error, 1),
	}
	// A message crosses the same distance as the cache's own replication. It is delivered
	// twice, as when its acknowledgement is lost.
	l.publish = func(m message) {
		time.AfterFunc(s.oneWay, func() { l.billed <- errors.Join(l.billing(ctx, m), l.billing(ctx, m)) })
	}
	l.pricingURL = s.serve(l.pricing())
	l.receiptsURL = s.serve(l.receipts())
	l.storefrontURL = s.serve(l.storefront())
	return l
}

func (s *stage) serve(handler http.Handler) (url string) {
	server := httptest.NewServer(handler)
	s.onClose(server.Close)
	return server.URL
}

// westShows reports whether a new session finds the key on every server in the west.
// It uses bare connections, since a client may have another server answer.
func (s *stage) westShows(ctx context.Context, key string) (bool, error) {
	const wait = 20 * time.Second
	for _, addr := range s.west {
		conn, err := new(rawresp.Pool).Dial(addr, wait)
		if err != nil {
			return false, err
		}
		reply, err := conn.Do(wait, "WP.GET", key, "new")
		if err = errors.Join(err, conn.Close(), ctx.Err()); err != nil || len(reply.Elems) != 2 || reply.Elems[1].Text == nil {
			return false, err
		}
	}
	return true, nil
}

// output runs a command in dir and returns what it printed.
func output(ctx context.Context, dir string, command ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir, cmd.Stderr = dir, &stderr
	stdout, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", strings.Join(command, " "), err, stdout, &stderr)
	}
	return strings.TrimSpace(string(stdout)), nil
}
