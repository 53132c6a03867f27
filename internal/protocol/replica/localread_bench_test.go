package replica

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

func BenchmarkLocalRead(b *testing.B) {
	s, _ := activeReplica()
	key := []byte("fare")
	s.store.Put(key, mvcc.Record{Version: stamp.Version{Time: start - stamp.Second}, Value: []byte("455")})
	s.watermark[s.home], s.current = start, true
	req, rd := &wire.Request{Verb: wire.Read, Keys: [][]byte{key}, Hash: keyspace.Hash(key), Cut: stamp.Vector{start}}, new(Reading)
	s.Standing(&rd.standing)
	b.ReportAllocs()
	for b.Loop() {
		if reply := s.ReadBy(&rd.standing, req, &rd.Reading); reply == nil || !reply.Values[0].Found {
			b.Fatalf("the reply is %+v", reply)
		}
	}
}
