package wide

import (
	"fmt"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
)

const usualBytes = 100

type testCase struct {
	// command is a method of the Go client if in mixed case, and a compared operation if
	// in lower case. Any other is sent through the stock client.
	command              string
	bytes, keys, callers int
	// ownConnections gives each caller a connection, in place of one shared pipeline.
	ownConnections bool
	// oneSlot gives the keys of a write one hash tag.
	oneSlot bool
}

func (c testCase) suitsValkey() bool { return compared[c.command] != nil && (c.keys == 1 || c.oneSlot) }

func (c testCase) name() string {
	via, unit := "stock", "callers"
	if goCommands[c.command] != nil {
		via = "go"
	} else if compared[c.command] != nil {
		via = "compared"
	}
	if c.ownConnections {
		unit = "connections"
	}
	if c.oneSlot {
		unit += ", one slot"
	}
	return fmt.Sprintf("%s %s %dx%dB %d %s", via, c.command, c.keys, c.bytes, c.callers, unit)
}

// callersFor keeps a few megabytes in flight at most.
func callersFor(bytes int) int { return min(64, max(4, (4<<20)/bytes)) }

func cases() (all []testCase) {
	add := func(bytes, keys, callers int, commands ...string) {
		for _, command := range commands {
			all = append(all, testCase{command: command, bytes: bytes, keys: keys, callers: callers})
		}
	}
	add(usualBytes, 1, 1, "Get", "Set", "WP.GET", "WP.SET", "GET", "SET", "PING")
	add(usualBytes, 2, 1, "Atomic")
	add(usualBytes, 10, 1, "Atomic")
	add(usualBytes, 1, 64, "Del", "GetOrLoad", "WP.DEL", "WP.MERGE", "DEL", "PING")
	for _, bytes := range []int{10, usualBytes, 1000, 10_000, 100_000, 1_000_000} {
		add(bytes, 1, callersFor(bytes), "Get", "Set", "WP.GET", "WP.SET", "GET", "SET")
	}
	for _, keys := range []int{1, 10, 100, 1000} {
		add(usualBytes, keys, 64, "MGet", "GetEach", "WP.MGET", "MGET")
	}
	for _, connections := range []int{10, 100, 1000, 10_000} {
		for _, command := range []string{"WP.GET", "WP.SET"} {
			all = append(all, testCase{command: command, bytes: usualBytes, keys: 1, callers: connections, ownConnections: true})
		}
	}
	return append(all, comparedCases()...)
}

func comparedCases() (all []testCase) {
	add := func(keys int, oneSlot bool, commands ...string) {
		for _, command := range commands {
			for _, callers := range []int{1, 64} {
				all = append(all, testCase{command: command, bytes: usualBytes, keys: keys, callers: callers, ownConnections: true, oneSlot: oneSlot})
			}
		}
	}
	add(1, false, "write")
	for _, keys := range []int{2, 10} {
		add(keys, true, "atomic")
		add(keys, false, "atomic")
	}
	add(2, true, "mset", "multi")
	add(1, false, "expire", "getex", "miss-and-fill")
	return all
}

func (c testCase) dialStock(to server) (valkey.Client, error) {
	if c.ownConnections {
		return to.DialOne(to.addr, c.callers, client.DefaultTimeout)
	}
	return to.DialOne(to.addr, driver.Pipelined, client.DefaultTimeout)
}
