package faults

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestLargeWritesStayWithinTheLimit(t *testing.T) {
	value, keys := largeValue("455"), names("large", largeKeys)
	for name, commands := range map[string][][]string{
		"MSET":   slices.Repeat([][]string{{"MSET", keys[0], value, keys[1], value, keys[2], value}}, 4),
		"EXPIRE": forEach(keys, "EXPIRE", "KEY", "1000"),
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := startLarge(t, 3)
			n := r.file.Nodes[0]
			filler := r.connect(n)
			for some := range slices.Chunk(names("filler", 11_000), 100) { // to two thirds of the limit
				r.insist(filler, forEach(some, "WP.SET", "KEY", testutil.Noise("v", 10_000), "new", "ID", "*")...)
			}
			r.watchMemory(largeLimit)
			var clients errgroup.Group
			var written atomic.Int64
			end := time.Now().Add(5 * time.Second)
			for range 16 {
				c := r.connect(n)
				clients.Go(func() error {
					for time.Now().Before(end) {
						replies, err := pipeline(c, commands)
						if err != nil {
							return nil //nolint:nilerr // a node hangs up on too many half-sent commands
						}
						for _, reply := range replies {
							if got := outcome(reply, nil); got == "" {
								written.Add(1)
							} else if !retryable(got) {
								return reply.Err()
							}
						}
					}
					return nil
				})
			}
			r.must(clients.Wait())
			if t.Logf("%d writes were made", written.Load()); written.Load() == 0 {
				t.Error("every write was refused")
			}
		})
	}
}
