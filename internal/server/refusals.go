package server

import (
	"bytes"
	"errors"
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

// djangoIncrement is in the script of django-redis's incr and decr.
const djangoIncrement = "redis.call('INCRBY', KEYS[1], ARGV[1])"

var errNoIncrement = errors.New("LOADING django-redis's incr and decr are not supported: " + readsThenWrites)

// withoutFallback returns the refusal of a command. django-redis meets an ordinary error with GET and
// SET, which loses updates unseen. It passes on LOADING, which redis-py counts as the connection's failure.
func withoutFallback(refusal error, args [][]byte) error {
	if is(args[0], "EVAL") && len(args) > 1 && bytes.Contains(args[1], []byte(djangoIncrement)) {
		return errNoIncrement
	}
	return refusal
}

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
			table = append(table, &command{name, func(_ *conn, args [][]byte) error { return withoutFallback(err, args) }, -1, noNode | unsupported, group.lastKey, anyone, nil})
		}
	}
	return table
}
