package door

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// localReader is a gateway.Reader of the guests' stores. It needs the Door's lock.
type localReader struct {
	door    *Door
	request wire.Request
	// values has those of the read in hand, since a store's reader keeps only its last.
	values []byte
}

// Spot returns where key lives, and whether a LocalRead at it is worth trying.
func (d *Door) Spot(key []byte) (gateway.Spot, bool) {
	return host.SpotAmong(*d.held.Load(), d.Map(), d.ID().Region(), key)
}

// LocalRead lends a reader of the machine's stores, unless none of its nodes serves.
func (d *Door) LocalRead(read func(gateway.Reader) (more bool)) {
	d.lock()
	defer d.mu.Unlock()
	for more := d.serves(); more; {
		more = read(&d.local)
	}
}

func (*localReader) Warm([]gateway.Spot) {}

func (l *localReader) Read(r *gateway.LocalRead) bool {
	l.values = l.values[:0]
	answered := l.door.follower.ReadLocally(r, l, &l.request)
	if answered {
		l.door.follower.CountReads(uint64(len(r.Keys)))
	}
	return answered
}

func (l *localReader) Look(shard keyspace.Shard, req *wire.Request) *wire.Reply {
	d := l.door
	g := d.holders[int(shard)%len(d.holders)]
	if g == nil || !d.follower.Agrees(&g.source) || shard != d.follower.ShardOf(req.Keys[0]) {
		return nil
	}
	reply := d.look(g, shard, req)
	if reply != nil && len(reply.Values) > 0 {
		first := len(l.values)
		l.values = append(l.values, reply.Values[0].Bytes...)
		reply.Values[0].Bytes = l.values[first:]
	}
	return reply
}
