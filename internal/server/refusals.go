package server

import (
	"fmt"
	"strings"
)

// Why Redis commands that cannot be right here are refused.
const (
	readsThenWrites = "it reads and writes in one step, but replicas take writes independently and the last writer wins, so updates could be lost"
	onlyBlindWrites = "a transaction takes SET, SETEX, PSETEX, MSET, DEL, UNLINK, EXPIRE and its kin, or else only EXISTS; pipeline other commands without it"
	noScripts       = "nothing here runs atomically across replicas"
	noMessages      = "this is a cache of strings, and carries no messages"
	noFlush         = "no instant divides earlier writes from later ones in every region; put the keys in a group and invalidate that, as in docs/using.md"
	noWait          = "every write is already on 2 of 3 replicas when it is acknowledged"
	noTracking      = "no invalidations are sent, so a client-side cache would go stale; turn it off (in rueidis, set DisableCache)"
)

func refusal(what, why string) error { return fmt.Errorf("ERR %s is not supported: %s", what, why) }

func refusedCommands() (table []*command) {
	for _, group := range []struct {
		why     string
		lastKey int
		names   string
	}{
		{readsThenWrites, 1, "incr incrby incrbyfloat decr decrby append setrange setbit setnx getset getdel msetnx rename renamenx copy"},
		{readsThenWrites, 1, "watch"},
		{readsThenWrites, 0, "unwatch"},
		{noScripts, 0, "eval evalsha eval_ro evalsha_ro script fcall fcall_ro function"},
		{noMessages, 0, "publish spublish subscribe psubscribe ssubscribe"},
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
