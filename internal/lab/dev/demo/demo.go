// Package demo carries one booking through a dev cluster, and tells what each
// hop saw.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/lab/dev"
)

// Regions is how many regions the booking visits.
const Regions = 3

const (
	fare, hold       = "fare:JFK-LHR", "hold:4711"
	oldFare, newFare = "$420", "$455"
)

// story is one run. After an error, its steps do nothing.
type story struct {
	ctx     context.Context
	cluster *dev.Cluster
	file    *clusterfile.File
	out     io.Writer
	clients map[string]*client.Client
	err     error

	// The booking carries nothing but token from one hop to the next.
	token, region string
}

// Run tells the story on a cluster of Regions regions. It fails if a hop sees
// anything that it should not.
func Run(ctx context.Context, cluster *dev.Cluster, out io.Writer) error {
	s := &story{ctx: ctx, cluster: cluster, file: cluster.File(), out: out, clients: map[string]*client.Client{}, token: client.NewSession().Export()}
	for _, n := range s.file.Nodes {
		cache, err := client.Dial(ctx, client.Options{Addrs: []string{n.Addr}})
		if err != nil {
			return err
		}
		defer cache.Close()
		s.clients[n.Name] = cache
	}
	if err := s.publishFare(); err != nil {
		return err
	}

	s.say("A booking hops between services. Each uses its own nearest server, and passes on a token.\n\n")
	s.say("  %-9s %-11s %-34s %8s  %s\n", "service", "server", "did", "took", "token")
	s.read("search", "us-east-1", fare, oldFare)
	s.write("pricing", "us-east-2", fare, newFare)
	s.write("seats", "us-east-3", hold, "14C")
	s.read("loyalty", "us-west-1", fare, newFare)
	s.read("payment", "eu-west-2", fare, newFare)
	s.read("ticket", "eu-west-3", hold, "14C")

	s.say("\nNow eu-west is cut off, and the booking is priced again.\n\n")
	s.fault("cut", "eu-west")
	s.write("pricing", "us-east-2", fare, "$470")
	s.chargeDuringCut("eu-west-2")
	s.say("\nThe network heals.\n\n")
	s.fault("heal")
	s.read("payment", "eu-west-2", fare, "$470")
	s.say("\nWith its token, no hop read a stale fare. For a cluster that stays up, run \"waypoint dev\".\n")
	return s.err
}

func (s *story) say(format string, args ...any) {
	if s.err == nil {
		fmt.Fprintf(s.out, format, args...)
	}
}

func (s *story) fault(action string, targets ...string) {
	if s.err == nil {
		s.err = s.cluster.Apply(s.ctx, dev.Fault{Action: action, Targets: targets})
	}
}

// publishFare writes the old fare, and waits until every server shows it.
func (s *story) publishFare() error {
	ctx := client.WithSession(s.ctx, client.NewSession())
	err := s.clients["us-east-1"].Set(ctx, fare, []byte(oldFare), 0)
	for _, cache := range s.clients {
		for found := false; err == nil && !found; time.Sleep(5 * time.Millisecond) {
			_, found, err = cache.Get(client.WithSession(s.ctx, client.NewSession()), fare)
		}
	}
	return err
}

// hop moves the booking to a service and does its work there.
func (s *story) hop(service, server string, work func(context.Context, *client.Client) (did string, err error)) {
	if s.err != nil {
		return
	}
	node, _ := s.file.Node(server)
	time.Sleep(s.file.RTT(s.region, node.Region) / 2)
	session, err := client.Import(s.token)
	s.err = err
	if err != nil {
		return
	}
	began := time.Now()
	did, err := work(client.WithSession(s.ctx, session), s.clients[server])
	if err != nil {
		s.err = fmt.Errorf("%s on %s: %w", service, server, err)
	}
	s.token, s.region = session.Export(), node.Region
	s.say("  %-9s %-11s %-34s %5.1f ms  %d chars\n", service, server, did, time.Since(began).Seconds()*1000, len(s.token))
}

func (s *story) write(service, server, key, value string) {
	s.hop(service, server, func(ctx context.Context, cache *client.Client) (string, error) {
		return fmt.Sprintf("wrote %s = %s", key, value), cache.Set(ctx, key, []byte(value), 0)
	})
}

func (s *story) read(service, server, key, want string) {
	s.hop(service, server, func(ctx context.Context, cache *client.Client) (string, error) {
		got, _, err := cache.Get(ctx, key)
		if err == nil && string(got) != want {
			err = fmt.Errorf("read %s = %q, but the booking's past holds %q", key, got, want)
		}
		return fmt.Sprintf("read  %s = %s", key, got), err
	})
}

// chargeDuringCut reads the fare where the new price cannot have arrived: with
// the token, and then as a service that has dropped it.
func (s *story) chargeDuringCut(server string) {
	s.hop("payment", server, func(ctx context.Context, cache *client.Client) (string, error) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		got, _, err := cache.Get(ctx, fare)
		if err == nil {
			return "", fmt.Errorf("read %q across a cut", got)
		} else if errors.Is(err, client.ErrTryAgain) {
			return "got TRYAGAIN on every retry", nil
		}
		return "", err
	})
	if s.err == nil {
		var got []byte
		got, _, s.err = s.clients[server].Get(client.WithSession(s.ctx, client.NewSession()), fare)
		s.say("\n  Had it dropped the token, payment would have charged %s.\n", got)
	}
}
