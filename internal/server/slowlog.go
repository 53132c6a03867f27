package server

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// slowLog has the latest slow commands. It keeps their names and keys, and never a
// value, a token or a password. Adding is cheap, since on
// a crowded machine every command is slow.
type slowLog struct {
	mu      sync.Mutex
	entries [slowEntries]slowEntry
	// next is the ID of the next entry, and first that of the first since a reset.
	next, first int64
}

type slowEntry struct {
	slowHead
	keyCount int
	// keys has the starts of the first few, which have those sizes.
	sizes [slowKeys]uint8
	keys  [slowKeys * slowKeyBytes]byte
}

type slowHead struct {
	// at is the Server's uptime when it ended.
	at, took           time.Duration
	name, addr, client string
}

// stoodStill stands for a command in the entry of a stall. Commands are timed from when
// they are read, so those that waited in their sockets meanwhile get no entry of their own.
const stoodStill = "(node stood still)"

func (l *slowLog) add(command slowHead, keys [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := &l.entries[l.next%slowEntries]
	l.next++
	e.slowHead, e.keyCount = command, len(keys)
	room := e.keys[:]
	for i, key := range keys[:min(len(keys), slowKeys)] {
		n := copy(room[:slowKeyBytes], key)
		e.sizes[i], room = uint8(n), room[n:]
	}
}

func (e *slowEntry) appendTo(dst []byte, id int64, uptime time.Duration) []byte {
	words, keys := []string{strings.ToUpper(e.name)}, e.keys[:]
	for _, size := range e.sizes[:min(e.keyCount, slowKeys)] {
		words, keys = append(words, survey.Printable(string(keys[:size]))), keys[size:]
	}
	if e.keyCount > slowKeys {
		words = append(words, fmt.Sprintf("... (%d more keys)", e.keyCount-slowKeys))
	}
	dst = resp.AppendArray(dst, 6)
	for _, n := range []int64{id, time.Now().Add(e.at - uptime).Unix(), e.took.Microseconds()} {
		dst = resp.AppendInt(dst, n)
	}
	return resp.AppendBulk(resp.AppendBulk(resp.AppendCommand(dst, words...), e.addr), e.client)
}

func (c *conn) slowlog(args [][]byte) error {
	l := &c.server.slow
	l.mu.Lock()
	defer l.mu.Unlock()
	held := min(l.next-l.first, slowEntries)
	switch sub, n := args[1], len(args)-2; {
	case is(sub, "LEN") && n == 0:
		c.out = resp.AppendInt(c.out, held)
	case is(sub, "RESET") && n == 0:
		l.first = l.next
		return c.ok(nil)
	case is(sub, "GET") && n <= 1:
		count, ok := int64(10), true
		if n == 1 {
			count, ok = resp.ParseInt(args[2])
		}
		if !ok || count < -1 {
			return errors.New("ERR count should be greater than or equal to -1")
		}
		if count == -1 || count > held {
			count = held
		}
		c.out = resp.AppendArray(c.out, int(count))
		for id := l.next - 1; id >= l.next-count; id-- {
			c.out = l.entries[id%slowEntries].appendTo(c.out, id, c.server.uptime())
		}
	default:
		return unknownSubcommand(args)
	}
	return nil
}
