//go:build node

package conformance

import (
	"context"
	"io"
	"net"
	"net/http"

	"github.com/waypoint-cache/waypoint/client"
)

// watchUntil is the Go driver's step "watch".
func watchUntil(ctx context.Context, cache *client.Client, s step) (string, error) {
	begun := false
	for event, err := range cache.Watch(ctx, client.WatchOptions{Keys: s.Keys, Prefix: s.Group}) {
		var value []byte
		if err == nil && event.Kind != client.EventProgress {
			value, _, err = cache.Get(ctx, s.Key)
		}
		if err == nil && !begun {
			_, err = fetch(ctx, http.DefaultClient, http.MethodGet, s.URL, "")
		}
		if begun = true; err != nil || string(value) == s.Value {
			return string(value), err
		}
	}
	return "", io.EOF
}

// watch awaits a fare, which another session sets in the east once the watch has begun and something else has been done.
func (s *stage) watch(fare string, first func()) step {
	set, _ := s.another("us-east-1")
	url := serve(s.T, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		first()
		set("fare:1", fare)
	}))
	return step{Op: "watch", Key: s.key("fare:1"), Value: fare, URL: url}
}

func watchHearsAChange(s *stage) {
	byKey, byPrefix, neither := s.watch("455", func() {}), s.watch("399", func() {}), s.watch("1", func() {})
	byKey.Keys, byPrefix.Group = []string{s.key("other"), byKey.Key}, s.key("fare:")
	s.want("455 399 !INVALID", s.west, byKey, byPrefix, neither)
}

func watchOutlivesItsServer(s *stage) {
	door, err := net.Listen("tcp", "127.0.0.1:0")
	must(s.T, err)
	open, shut := context.WithCancel(s.Context())
	defer shut()
	context.AfterFunc(open, func() { _ = door.Close() })
	go func() {
		for caller, err := door.Accept(); err == nil; caller, err = door.Accept() {
			if node, err := net.Dial("tcp", s.west[0]); err == nil {
				context.AfterFunc(open, func() { _, _ = caller.Close(), node.Close() })
				go func() { _, _ = io.Copy(node, caller) }()
				go func() { _, _ = io.Copy(caller, node) }()
			}
		}
	}()
	watch := s.watch("455", shut)
	watch.Group = s.key("fare:")
	s.want("455", []string{door.Addr().String(), s.cluster.Node("us-west-1").Addr}, watch)
}
