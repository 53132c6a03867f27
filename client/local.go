package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// DefaultLocalBytes is the default for Local.MaxBytes.
const DefaultLocalBytes = 64 << 20

// Local keeps copies of often read keys in the process, for Get, GetEach and MGet. They keep the promise of
// any read: a copy is served only while a watch shows that it reflects the session's past. Otherwise a server is asked.
//
// It is off unless a prefix is named, because the process then hears of every change under that prefix. Name those
// whose keys it reads far more often than anybody writes them: a hit takes well under a microsecond, and no server's
// time. journal/decisions/clients/a-local-cache-that-respects-tokens.md has the figures.
type Local struct {
	// Prefixes each take a connection. None may begin another.
	Prefixes []string
	// MaxBytes is about the most memory that the copies take. The prefixes have equal shares.
	MaxBytes int
}

func (l *Local) check() error {
	if l.MaxBytes < 0 {
		return fmt.Errorf("waypoint: Options.Local.MaxBytes is negative (%d)", l.MaxBytes)
	}
	for i, prefix := range l.Prefixes {
		overlaps := func(other string) bool { return strings.HasPrefix(prefix, other) || strings.HasPrefix(other, prefix) }
		if prefix == "" || len(prefix) > keyspace.MaxKeyBytes || slices.ContainsFunc(l.Prefixes[:i], overlaps) {
			return fmt.Errorf("waypoint: Options.Local has the prefix %.64q, which is empty, longer than any key, or overlaps another", prefix)
		}
	}
	return nil
}

// local is a Client's copies, or nil if it keeps none.
type local struct {
	client       *Client
	shelves      []*shelf
	hits, misses atomic.Uint64
}

func (c *Client) startLocal() {
	opts := &c.opts.Local
	if len(opts.Prefixes) == 0 {
		return
	}
	c.local = &local{client: c}
	for _, prefix := range opts.Prefixes {
		s := &shelf{client: c, prefix: prefix, maxBytes: cmp.Or(opts.MaxBytes, DefaultLocalBytes) / len(opts.Prefixes)}
		c.local.shelves = append(c.local.shelves, s)
		c.spawn(s.keepCurrent)
	}
}

func (l *local) counts() (hits, misses uint64) {
	if l == nil {
		return 0, 0
	}
	return l.hits.Load(), l.misses.Load()
}

func (l *local) shelfOf(key string) *shelf {
	for _, s := range l.shelves {
		if strings.HasPrefix(key, s.prefix) {
			return s
		}
	}
	return nil
}

// get is Get.
func (l *local) get(ctx context.Context, key string) (value []byte, found bool, err error) {
	var served [1]*copied
	if l.serve(ctx, []string{key}, served[:], false) == 1 {
		return bytes.Clone(served[0].value), served[0].value != nil, nil
	}
	if value, found, err = l.client.getFromServer(ctx, key); err == nil {
		l.missed(key, value)
	}
	return value, found, err
}

// getSeveral is GetEach, or MGet for a snapshot.
func (l *local) getSeveral(ctx context.Context, keys []string, snapshot bool) ([][]byte, error) {
	var room [maxEach]*copied
	served := slices.Grow(room[:0], len(keys))[:len(keys)]
	hits := l.serve(ctx, keys, served, snapshot)
	rest := keys
	if hits > 0 {
		rest = make([]string, 0, len(keys)-hits)
		for i, key := range keys {
			if served[i] == nil {
				rest = append(rest, key)
			}
		}
	}
	var asked [][]byte
	if hits == 0 || len(rest) > 0 {
		var err error
		if snapshot {
			asked, err = l.client.mgetFromServers(ctx, rest)
		} else {
			asked, err = l.client.getEachFromServers(ctx, rest)
		}
		if err != nil {
			return nil, err
		}
		for i, key := range rest {
			l.missed(key, asked[i])
		}
	}
	if hits == 0 {
		return asked, nil
	}
	values := make([][]byte, len(keys))
	for i := range keys {
		if served[i] != nil {
			values[i] = bytes.Clone(served[i].value)
		} else {
			values[i], asked = asked[0], asked[1:]
		}
	}
	return values, nil
}

func (l *local) missed(key string, value []byte) {
	if s := l.shelfOf(key); s != nil {
		l.misses.Add(1)
		s.missed(key, len(value))
	}
}

// serve finds the copies that are right for the context's session, moves that past them, and returns
// their number. For a snapshot it finds all of the keys at one cursor, or none.
func (l *local) serve(ctx context.Context, keys []string, served []*copied, snapshot bool) (hits int) {
	session, _ := ctx.Value(sessionKey{}).(*Session)
	if session == nil || ctx.Err() != nil || !slices.ContainsFunc(keys, func(key string) bool { return l.shelfOf(key) != nil }) {
		return 0
	}
	now := l.client.clock.now()
	session.mu.Lock()
	defer session.mu.Unlock()
	past, ok := session.onlyToken()
	if !ok {
		return 0
	}
	var s *shelf
	var at *standing
	for i, key := range keys {
		if own := l.shelfOf(key); own != s && own != nil && (!snapshot || i == 0) {
			s, at = own, own.current(now) // before its copies are looked at
		}
		if at != nil && strings.HasPrefix(key, s.prefix) && at.cursor.Serves(&past, keyspace.Hash(unsafe.Slice(unsafe.StringData(key), len(key)))) { // only read
			served[i] = s.find(key, at)
		}
		if served[i] != nil {
			hits++
		} else if snapshot {
			clear(served)
			return 0
		}
	}
	moved := false
	for _, c := range served {
		moved = c != nil && past.Join(&c.token) || moved
	}
	if moved {
		var buf [maxTokenChars]byte
		session.text = string(past.Append(buf[:0]))
	}
	if hits > 0 {
		session.noteClient(l.client)
		l.hits.Add(uint64(hits))
	}
	return hits
}

// onlyToken returns the session's, unless it has other parts too. It needs s.mu.
func (s *Session) onlyToken() (token.Token, bool) {
	if s.text == "" || len(s.marks) > 0 || len(s.text) > maxTokenChars || strings.Contains(s.text, ".") {
		return token.Token{}, s.text == "" && len(s.marks) == 0
	}
	var buf [maxTokenChars]byte
	t, err := token.Parse(append(buf[:0], s.text...))
	return t, err == nil
}
