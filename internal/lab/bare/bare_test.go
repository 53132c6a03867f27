//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/lab/fleet"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "serve" || os.Args[1] == "relay") {
		main()
	}
	m.Run()
}

// startTwoRegions returns a client of each host's first node.
func startTwoRegions(t *testing.T) (clients []*client.Client) {
	dir, port := t.TempDir(), strconv.Itoa(devtest.Port(t))
	host := func(i int) string { return fmt.Sprintf("127.%d.%d.%d", 1+os.Getpid()/256%250, os.Getpid()%256, i+1) }
	keys, hosts, list := filepath.Join(dir, "keys"), filepath.Join(dir, "hosts"), ""
	for i := range 6 {
		list += fmt.Sprintf("%s region%d\n", host(i), i/3)
	}
	check(secure.Create(keys))
	check(os.WriteFile(hosts, []byte(list), 0o600))
	var all errgroup.Group
	for i := range 6 {
		own := filepath.Join(dir, strconv.Itoa(i))
		all.Go(func() error {
			return start([]string{"-hosts", hosts, "-index", strconv.Itoa(i), "-nodes", "2", "-port", port, "-dir", own, "-keys", keys})
		})
		t.Cleanup(func() {
			nodes := must(must(fleet.Open(own)).Select(nil))
			for _, n := range nodes {
				check(n.Do(context.Background(), "kill", ""))
			}
			check(fleet.Relay(context.Background(), nodes, "kill", ""))
		})
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}
	config, password, err := secure.Credentials(keys, secure.ClientPasswordFile)
	check(err)
	for i := range 6 {
		c := must(client.Dial(t.Context(), client.Options{Addrs: []string{host(i) + ":" + port}, TLS: config, Password: password, Timeout: time.Minute}))
		t.Cleanup(func() { c.Close() })
		clients = append(clients, c)
	}
	return clients
}

// The limit is worth nothing if the bare cluster skips copies, or no longer speaks the client's commands.
func TestEveryHostServesWhatOneWasGiven(t *testing.T) {
	clients, ctx := startTwoRegions(t), client.WithSession(t.Context(), new(client.Session))
	keys := strings.Fields("a b c d e f gone")
	for _, key := range keys {
		check(clients[0].Set(ctx, key, []byte("value of "+key), time.Minute))
	}
	check(clients[1].Del(ctx, "gone"))
	right := func(values [][]byte) bool {
		return slices.EqualFunc(keys, values, func(key string, v []byte) bool {
			return key == "gone" && v == nil || key != "gone" && string(v) == "value of "+key
		})
	}
	for i, c := range clients {
		testutil.Eventually(t, fmt.Sprint("host ", i, " has the writes"), func() bool {
			return right(must(c.GetEach(ctx, keys...))) && right(must(c.MGet(ctx, keys...)))
		})
	}
}

func TestUnevenHostsAreRefused(t *testing.T) {
	for _, list := range []string{"a x\nb x\nc y", "a x\nb y\nc x\nd y", "a x 2\nb x 3", "a x 1"} {
		if checkShape(must(fleet.ParseHosts(list, 2))) == nil {
			t.Errorf("took %q", list)
		}
	}
}
