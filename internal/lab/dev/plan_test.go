package dev

import (
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

func TestClustersThatStartAtOnceShareNoPort(t *testing.T) {
	const base = 27500
	if taken, err := net.Listen("tcp", "127.0.0.1:27501"); err == nil {
		defer taken.Close()
	}
	clusters := make([][]clusterfile.Node, 6)
	var wg sync.WaitGroup
	for i := range clusters {
		var p ports
		defer p.release()
		clusters[i] = make([]clusterfile.Node, 6)
		wg.Go(func() {
			if err := p.assign(clusters[i], base); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	seen := map[string]bool{"127.0.0.1:27501": true}
	for _, n := range slices.Concat(clusters...) {
		for _, addr := range []string{n.Addr, n.Peer, n.HTTP} {
			if seen[addr] {
				t.Errorf("%s is given out twice", addr)
			}
			seen[addr] = true
		}
	}
}

func TestSidesOfACut(t *testing.T) {
	p, err := newPlan(Options{Regions: 2, Nodes: 4})
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{plan: p, members: make([]*member, len(p.Nodes))}
	for args, want := range map[string][2][]int{
		"us-east":           {{0, 1, 2, 3}, {4, 5, 6, 7}},
		"a":                 {{0, 3, 4, 7}, {1, 2, 5, 6}},
		"us-east/a us-west": {{0, 3}, {4, 5, 6, 7}},
		"us-east us-east-2": {{0, 2, 3}, {1}},
		"us-east us-east":   {},
		"mars":              {},
	} {
		a, b, err := c.sides(strings.Fields(args))
		if !slices.Equal(a, want[0]) || !slices.Equal(b, want[1]) || (err != nil) != (a == nil) {
			t.Errorf("cut %s: got %v and %v, error %v; want %v", args, a, b, err, want)
		}
	}
}
