package server

import (
	"encoding/binary"
	"math/bits"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/resp"
	"github.com/waypoint-cache/waypoint/internal/resp/resptest"
)

// keyWithHash runs XXH64 of eight bytes backwards.
func keyWithHash(h uint64) []byte {
	const p1, p2, p3, p4, p5 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
	divide := func(n, odd uint64) uint64 {
		inverse := odd
		for range 5 {
			inverse *= 2 - odd*inverse
		}
		return n * inverse
	}
	h = divide(h^h>>32, p3)
	h = divide(h^h>>29^h>>58, p2)
	h = bits.RotateLeft64(divide((h^h>>33)-p4, p1), -27) ^ (p5 + 8)
	return binary.LittleEndian.AppendUint64(nil, divide(bits.RotateLeft64(divide(h, p1), -31), p2))
}

func TestKeysWithAlikeHashesAreRefusedInTime(t *testing.T) {
	r := start(t)
	c, shards := r.dial(), r.trio.Hosts[0].Map().Shards
	var hash uint64
	next := func() string {
		for {
			hash = (hash + 1<<36 + 1) % (1 << 44)
			if key := keyWithHash(hash); keyspace.Hash(key) != hash {
				t.Fatal("the keys' hash is no longer XXH64")
			} else if keyspace.ShardOf(key, shards) == 0 {
				return string(key)
			}
		}
	}
	first := next()
	c.Do("SET", first, "v")
	const atOnce, most = 100, 100_000
	for sent, refused := 0, false; !refused; sent += atOnce {
		if sent > most {
			t.Fatalf("%d keys were taken", sent)
		}
		var input []byte
		for range atOnce {
			input = resp.AppendCommand(input, "WP.SET", next(), "v", "new", "ID", "*")
		}
		c.Send(string(input))
		for range atOnce {
			refused = strings.HasPrefix(resptest.Text(c.Reply()), "-ERR too many keys") || refused
		}
	}
	for _, words := range [][]string{{"SET", "other", "v"}, {"SET", first, "again"}, {"DEL", first}} {
		if err := c.Do(words...).Err(); err != nil {
			t.Errorf("%q: %v", words, err)
		}
	}
}
