package server

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace/keyspacetest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestKeysWithAlikeHashesAreRefusedInTime(t *testing.T) {
	r := start(t)
	c, shards := r.dial(), r.replicaSet.Hosts[0].Map().Shards
	var hash uint64
	next := func() string {
		for {
			hash = (hash + 1<<36 + 1) % (1 << 44)
			if key := keyspacetest.KeyWithHash(hash); keyspace.Hash(key) != hash {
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
