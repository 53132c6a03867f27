package server

import (
	"fmt"
	"strings"
)

// Why Redis commands that cannot be right here are refused.
const (
	twoKeys         = "write it as a script on keys of one hash tag"
	onlyKeyCommands = "a transaction takes only commands on keys; pipeline others without it"
	noFunctions     = "servers keep no libraries; use EVAL"
	noFlush         = "no instant divides earlier writes from later ones in every region; put the keys in a group and invalidate that, as in docs/use/database.md"
	noWait          = "every write is already on 2 of 3 replicas when it is acknowledged"
	noTracking      = "this connection's CLIENT TRACKING was refused, so its cache would go stale; connect again"
)

func refusal(what, why string) error { return fmt.Errorf("ERR %s is not supported: %s", what, why) }

func refusedCommands() (table []*command) {
	for _, group := range []struct {
		why     string
		lastKey int
		names   string
	}{
		{twoKeys, 1, "copy smove lmove rpoplpush sunionstore sinterstore sdiffstore zunionstore zinterstore"},
		{noFunctions, 0, "fcall fcall_ro function"},
		{noFlush, 0, "flushall flushdb"},
		{noWait, 0, "wait"},
	} {
		for name := range strings.FieldsSeq(group.names) {
			err := refusal(strings.ToUpper(name), group.why)
			table = append(table, &command{name, func(*conn, [][]byte) error { return err }, -1, noNode | unsupported, group.lastKey, anyone, nil})
		}
	}
	return table
}
