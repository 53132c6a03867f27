package server

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// countingLoads counts the writes that a Server takes for a bulk load's.
type countingLoads struct {
	Backend
	writes atomic.Int64
}

func (b *countingLoads) LoadRest(writes int) time.Duration {
	b.writes.Add(int64(writes))
	return leastLoadRest
}

func TestOnlyALongRunOfWritesToManyKeysIsALoad(t *testing.T) {
	set := func(i int) []string { return []string{"WP.SET", fmt.Sprint(i), "v", "new", "ID", rawresp.NewID(0)} }
	for name, c := range map[string]struct {
		command func(i int) []string
		is      bool
	}{
		"many keys": {set, true},
		"plain":     {func(i int) []string { return []string{"SET", fmt.Sprint(i), "v"} }, true},
		"a hot key": {func(int) []string { return set(0) }, false},
		"a read among them": {func(i int) []string {
			if i == loadWrites/2 {
				return []string{"GET", "0"}
			}
			return set(i)
		}, false},
	} {
		r := start(t)
		loads := &countingLoads{Backend: r.backend()}
		r.host.Store(new(Backend(loads)))
		conn := r.dial()
		for i := 0; i < loadWrites+2*loadStep; i += loadStep {
			var commands []byte
			for j := range loadStep {
				commands = resp.AppendCommand(commands, c.command(i+j)...)
			}
			if _, err := conn.Write(commands); err != nil {
				t.Fatal(err)
			}
			for range loadStep {
				if _, err := conn.Replies.Read(); err != nil {
					t.Fatal(err)
				}
			}
		}
		if is := loads.writes.Load() > 0; is != c.is {
			t.Errorf("%s: paced = %v", name, is)
		}
	}
}
