package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/bench"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/echo"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// benchEchoCmd is one of the processes of "--store echo". It writes a line once it
// listens, and ends with its standard input, so it never outlives its generator.
type benchEchoCmd struct {
	benchCluster
	ValueSize int    `required:""`
	Node      string `arg:""`
}

func (c *benchEchoCmd) Run(ctx context.Context) error {
	t, err := c.open()
	if err != nil {
		return err
	}
	node, found := t.Cluster.Node(c.Node)
	if !found {
		return fmt.Errorf("%s lists no node %q", t.Path, c.Node)
	}
	l, err := net.Listen("tcp", bench.ListenAddr(node.Addr))
	if err != nil {
		return fmt.Errorf("an echo takes the address of %s, so stop the cluster first: %w", node.Name, err)
	}
	defer l.Close()
	if c.KeyDir != "" {
		host, _, _ := net.SplitHostPort(node.Addr)
		keys, err := secure.Open(c.KeyDir, []string{host}, slog.Default())
		if err != nil {
			return err
		}
		l = tls.NewListener(l, keys.ClientTLS())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // an error ends it too
		cancel()
	}()
	fmt.Println("listening")
	return (&echo.Server{Cluster: t.Cluster, Node: node, ValueBytes: c.ValueSize}).Serve(ctx, l)
}

// startEcho runs an echo in place of a node, on one thread, and returns once it listens.
func (c *benchLoad) startEcho(path string, node clusterfile.Node) (stop func(), err error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(binary, "bench", "echo", "--cluster", path, "--key-dir="+c.KeyDir, "--value-size", strconv.Itoa(c.ValueSize), "--", node.Name)
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, err
	}
	stop = func() {
		in.Close()
		_ = cmd.Wait() // it has printed any error
	}
	if _, err := fmt.Fscanln(out, new(string)); err != nil {
		stop()
		return nil, fmt.Errorf("the echo of %s did not start", node.Name)
	}
	return stop, nil
}
