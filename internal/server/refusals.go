package server

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/resp"
)

// Why Redis commands that cannot be right here are refused.
const (
	readsThenWrites = "it reads and writes in one step, but replicas take writes independently and the last writer wins, so updates could be lost"
	changesTTL      = "a TTL belongs to the write that set the value; SET the value again with EX or PX"
	notAtomic       = "writes to several keys cannot be made atomic; pipeline them, and they become visible in order"
	noScripts       = "nothing here runs atomically across replicas"
	noMessages      = "this is a cache of strings, and carries no messages"
	noFlush         = "no instant divides earlier writes from later ones in every region; put the keys in a group and invalidate that, as in docs/database.md"
	noWait          = "every write is already on 2 of 3 replicas when it is acknowledged"
	noTracking      = "no invalidations are sent, so a client-side cache would go stale; turn it off (in rueidis, set DisableCache)"
)

func refusal(what, why string) error { return fmt.Errorf("ERR %s is not supported: %s", what, why) }

func addRefusals(table map[string]*command) {
	for _, group := range []struct {
		why     string
		lastKey int
		names   string
	}{
		{readsThenWrites, 1, "incr incrby incrbyfloat decr decrby append setrange setbit setnx getset getdel msetnx rename renamenx copy"},
		{changesTTL, 1, "expire pexpire expireat pexpireat persist getex"},
		{notAtomic, 1, "mset watch"},
		{notAtomic, 0, "exec discard unwatch"},
		{noScripts, 0, "eval evalsha eval_ro evalsha_ro script fcall fcall_ro function"},
		{noMessages, 0, "publish spublish subscribe psubscribe ssubscribe"},
		{noFlush, 0, "flushall flushdb"},
		{noWait, 0, "wait"},
	} {
		for name := range strings.FieldsSeq(group.names) {
			err := refusal(strings.ToUpper(name), group.why)
			table[name] = &command{func(*conn, [][]byte) error { return err }, -1, noNode | unsupported, group.lastKey}
		}
	}
	table["multi"] = &command{(*conn).refuseMulti, 1, noNode | unsupported, 0}
}

// multi keeps a refused transaction's commands from running one by one.
//
// A client that sends MULTI, SET and EXEC in one go has not seen the refusal,
// so all up to EXEC is refused too. One that waited for the refusal may never
// send EXEC, and carries on as usual. The refusal is held back for multiHold
// to tell the two apart.
type multi struct {
	opened    *request
	pipelined bool
}

const multiHold = 50 * time.Millisecond

func (c *conn) refuseMulti([][]byte) error {
	r := newRequest(heldText)
	r.buf = resp.AppendError(r.buf, refusal("MULTI", notAtomic).Error())
	c.add(r)
	c.multi = multi{opened: r}
	time.AfterFunc(multiHold, func() {
		r.released.Store(true)
		c.Deliver()
	})
	return nil
}

// covers reports whether the command that has come is part of the transaction.
func (m *multi) covers(name []byte) bool {
	if m.pipelined = m.pipelined || !m.opened.released.Load(); !m.pipelined || is(name, "RESET") || is(name, "QUIT") {
		*m = multi{}
	}
	return m.pipelined
}

func (m *multi) refuse(name []byte) error {
	if is(name, "EXEC") || is(name, "DISCARD") {
		*m = multi{}
		return errors.New("EXECABORT nothing was done, because MULTI is not supported: " + notAtomic)
	}
	return errors.New("ERR not run, because it is between MULTI and EXEC, which are not supported")
}
